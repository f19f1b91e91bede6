# A live transaction with a short TTL aborted at a leader change

- **Found by:** a model's reading of the keep-alives ([client.md](../client.md)).
- **Symptom:** `Commit` returned `ErrConflict` although no other transaction wrote its keys. A simulated cluster shows it. On real
  processes, six pauses of a store under 104,000 commits caused no such abort, so it is rare there.
- **Cause:** keep-alives are not replicated, so a new leader knows only the prewrite's TTL, which can be 40 ms. A reader or the sweep
  rolled the transaction back before the coordinator had found that leader. They did the same if the failover had delayed the primary's
  prewrite beyond the TTL of a secondary lock.
- **Fix:** readers and the sweep can pass a live lock, so for 1 s a new leader expires no transaction on their behalf. A writer that
  waits for the lock still does.
- **Alternative:** a longer TTL on the new leader. It would add its length to the failover of every key with an orphaned lock.
- **Cost:** an orphaned lock that no writer meets stays up to 1 s longer after a leader change. One more request field.
- **Test:** `TestNewLeaderExpiresNoTransactionForAReaderOrTheSweep`, `TestNewLeaderExpiresALockForAWriter`.
