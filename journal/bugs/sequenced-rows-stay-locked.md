# The fast path left the sequenced row of a secondary range locked

- **Found by:** a model-run tester, on real processes, with the transfer of docs/payments.md.
- **Symptom:** each transfer left the payer's new entry locked until a store's sweep had looked up the primary. After one failed transfer into a range without
  a majority, the payer's wallet stayed blocked for the whole outage, because every later transfer derives the same row.
- **Cause:** the leader locks the row that it derives from the counter, but the client listed only the keys of its operations.
- **Fix:** the client derives each row from the operation's result, and resolves it with the other keys. After a lost reply it knows no number. Its rollback then
  carries the key prefixes, and the leader removes the transaction's locks under them once the counters have their rollback records. Each uncertain range now has
  a rollback of its own.
- **Elsewhere:** groups and batches that run as transactions list their rows as mutations, pairs and rounds admit no sequenced insert, and a dry run locks nothing.
  If a reply is lost and the range then splits between the counter and its row before the rollback arrives, that row is still left to the sweep.
- **Cost:** none. A committed transfer saves a status lookup and a command. `row_prefixes` is an optional field, which a store of the previous release ignores.
- **Test:** `TestClientResolvesTheSequencedRowsOfASecondaryRange`.
