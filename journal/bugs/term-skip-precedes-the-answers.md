# A restarted meta member skipped terms before it knew its peer's

**Found by** a model's review of [the skip](forgotten-vote.md), and shown by a test in virtual time. It was not reproduced on real processes.

**How it showed.** Member C had skipped 2^20 terms. B followed, voted for A without C's knowledge, and returned on an older disk while A was down. C's first
answer was late. B and C then elected a second leader in A's term.

**Cause.** `SyncTermSkip` ran at the first failed query of any peer. A replica skips once, so B skipped from its own old term, and landed on C's.

**Fix.** It first waits until the required peers that have not answered are no majority, and until the replay has supplied the voters.

**Cost.** None measured. The member had no quorum without such an answer.

**Related leads that are no bugs.**
- A member without a group has no checkpoint, so it queries no peer, and never reaches the skip.
- A store that reopens within its process keeps its stop record after a failed `Close`. That failure loses only unsynced records, as a crash does, and the record
  is void if the log is behind its synced position (`TestStopRecordOfAFailedCloseCoversOnlyALogWithEverySync`).

**Test.** `TestSyncedTermSkipExceedsTheTermOfALateAnswer`.
