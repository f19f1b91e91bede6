# A large batch that waited for an unavailable range stopped its hot key

- **Found by:** a model-run test of the clients, on real processes.
- **Symptom:** a payout debited a hot key, and wrote a ledger entry into a range without a majority. The hot key committed nothing until the
  payout's context ended.
- **Cause:** a large or contended batch runs as a transaction, which kept its locks and reservations in the healthy ranges while it retried the other.
  [The earlier fix](blind-writes-stop-hot-key.md) covered only the batches of a home.
- **Fix:** `RunTransaction` aborts an attempt, or the reservation of its write set, after 0.7 s without a leader. It holds nothing until that range
  answers a read. Every commit across ranges first waits for those that its client knows to have no leader.
- **Rejected:** a timeout for the whole prewrite, which a large transaction or a slow link would always exceed.
- **Limit:** `Commit` of `BeginTransaction`, and an attempt whose token was taken, cannot be repeated. They have [their own fix](unrepeatable-transaction-stops-hot-key.md).
- **Cost:** a failover above 0.7 s repeats the attempts in flight, and each commit has one more look-up in the route cache for each range. Not measured.
  On real processes the hot key paused for at most 0.8 s in six runs. After a power loss in virtual time, it pauses for 1.8 s.
- **Test:** `TestTransactionThatWaitsForARangeDoesNotStopAHotKey`.
