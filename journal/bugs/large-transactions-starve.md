# Large transactions starved each other and all small ones

- **Found by:** a model-run test with four transactions of 500,000 keys of 190 bytes, on stores with 1 GiB.
- **Symptom:** all four failed, and small transfers failed beside them. One that could never fit failed with `ErrOverloaded`, which
  asks for a retry.
- **Cause:** each took a part of the lock memory, and none could free any before it had all. The limit applied to every prewrite alike.
- **Fix:** a large transaction reserves its whole size, store by store in the order of their ids, and gets `ErrTooLarge` if that exceeds
  the limit. Small transactions have an eighth more. All four now commit.
- **Also:** with the Go runtime's soft limit equal to `--memory-limit`, that load reached 1,034 of 1,024 MiB. It is now an eighth lower.
- **Regression:** [the stale locks of a follower blocked a reservation](stale-locks-block-a-reservation.md).
- **Rejected:** letting the youngest transaction fail when the memory is full. The oldest then commits, but the others still fail.
- **Cost:** a new request in wire 3, and one round trip for each store before a transaction of 2,048 keys or more.
- **Tests:** `TestConcurrentLargeTransactionsAllCommit`, `TestLargeTransactionsCommitWithoutOneStore`,
  `TestTransactionBeyondTheLockMemoryFailsAndReleasesIt`; with `-measure`, `TestConcurrentLargeWritesStayWithinTheMemoryLimit`.
