# Unfinished fixes

These commits are in the history, but their changes are not in the tree: apply one with `git cherry-pick`. Their protocol
fields are already in `proto/`, unused.

| Commit | Fixes | Result on real processes, one run each | What blocks it |
| --- | --- | --- | --- |
| 5de47a6 | A damaged table retires a store; a rebuild fills the disk | 5 of 6 held; one had no verdict | `TestFullDiskReleasesTheDataOfARetiredID` times out. A store that waits for its proof answers no position query. |
| 7448291 | Timestamps ahead of the clock, early expiry of tokens, lock cycles, reads and loads without meta | Not run | `TestTS1CallersDiscardTimestampsOfADeposedLeader` fails. The history driver no longer exercises retries. |

By reading, Pebble's `Excise` cannot remove a damaged block: it ignores a seek error, and can drop the rest of the table.
