# Unfinished fixes

These commits are in the history, but their changes are not in the tree: apply one with `git cherry-pick`. Their protocol
fields are already in `proto/`, unused.

| Commit | Fixes | Result on real processes, one run each | What blocks it |
| --- | --- | --- | --- |
| 7448291 | Timestamps ahead of the clock, early expiry of tokens, lock cycles, reads and loads without meta | Not run | `TestTS1CallersDiscardTimestampsOfADeposedLeader` fails. The history driver no longer exercises retries. |
