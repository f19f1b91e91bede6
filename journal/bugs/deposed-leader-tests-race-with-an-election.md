# Two tests of a deposed meta leader failed in up to half of their runs

- **Found by:** repetition with the randomized scheduler of the race detector: 27 of 60 runs failed.
- **Symptom:** `TestDeposedLeaderBesideOldDisksAcknowledgesNothing` and `...IssuesNoTimestamp` failed in their setup: the deposed leader did not keep its term.
- **Cause:** the tests resumed the leader 250 ms after the restart of its followers. Their first campaign and its first message then fall on the same tick.
  Either outcome is correct for the product.
- **Fix:** the followers exchange no Raft messages with each other until they follow the deposed leader. The assertions and delays are unchanged.
- **Test:** both tests, which passed 120 of 120 runs.
