# The rounds of a hot key starved, and did not recover from a stall

- **Found by:** two model-run testers, on real processes. It matches the untraced timeouts with `other writers occupy the queued key` on 60 stores.
- **Symptom:** beside a queue of `RunTransaction` callers of 2 s, no batch of that key committed. With batches alone, 48 clients and a round trip of 30 ms, the busiest merchant still
  failed most transfers 35 s after a pause of 3 s.
- **Cause and fix:** each row is one feedback loop, and has a test in `client/round_progress_test.go` that fails on the previous release.

  | Cause | Fix | Test |
  | --- | --- | --- |
  | A round queued as a transaction, behind all older writers, and gave up after 500 ms. | It waits as a group at its home does. | `TestQueueOfTransactionsLeavesRoundsEverySecondTurn` |
  | Each retry had a new priority. | The request carries that of the first attempt. | `TestRoundKeepsThePriorityOfAFirstAttempt` |
  | A turn served 2,048 calls or 1 MiB, fewer than arrived between two slow turns. | The reservation passes to the next round until the calls that had arrived at its grant are served. | `TestOneReservationServesAllBatchesThatWaitForAKey` |
  | The locks of waiting calls expired, and readers and sweeps rolled whole rounds back. | The primary's leader knows that the call waits, and writes no rollback for them. | `TestReadersAndSweepsDoNotRollBackABatchThatWaitsForItsRound` |
  | A delay selected a costlier path: a retry met its own locks, 16 busy rounds ended the fast path, a key with rare rounds stopped being hot during a wait, and the conflicts of cold batches sent hot ones to their homes. | A retry waits for its rollback. A busy key neither counts as a retry nor cools. Hot keys are exempt from the share of waste. | `TestBatchStaysOnTheFastPathWhileItsQueuedKeyIsBusy`, except for the share of waste |

- **The front of the queue** had been [rejected for rounds](../queued-commits.md), because a home and a round would pass the key between themselves. They did: a transaction beside them got
  1 of 300 turns. One that arrives during the turn of the other now lets a further writer go first (`TestGroupsRoundsAndTransactionsAllGetTurns`).
- **Rejected:** keeping a waiting call alive against writers too. A transaction that has locked the hot key and waits for the payer would then block that key for 500 ms, where the lock TTL now ends the cycle.
  Removing the limit of 16 retries: a client with a slow link to one store can commit only through a home.
- **Cost:** a batch that a delay has aborted repeats about two round trips later. A transaction waits for a round and a group where both exist. `priority` is an optional field.
