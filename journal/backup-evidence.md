# What a backup accepts as evidence

Problem: model-run testers made restores omit the log, made a backup delete a base, and made it write to an empty mount point, each time with a report of
success. In each, the code had concluded something from an absence.

## The end of the log

[The first design](continuous-backup.md) rejected a checkpoint object, because it can claim deleted objects and needs a compare-and-swap. That holds for a record
that proves coverage. It does not hold for one that only refutes a short listing.

| Option | Outcome |
| --- | --- |
| List twice | Rejected. SeaweedFS gives the same wrong answer each time. |
| A link object for each log object, named by its start, so that `NoSuchKey` ends the chain | Not built. It doubles the objects, needs one serial read for each second of the log, and cannot tell a gap from the end. |
| One record for each hour | Not built. It bounds the versions of one key, but the reader still needs proof of the last hour. |
| Ask the cluster | A restore has no source cluster. A resuming uploader does use meta's cursor. |
| **One `end.json`, rewritten after each log object** | It is only a lower bound, so a late write of a replaced uploader cannot make a restore wrong. The reader reads it before it lists. |

It costs a second write each second, and as many noncurrent versions in a versioned bucket. The format version stays 2, because the last release ignores the
object, and a record that it leaves behind is still a true lower bound.

## The location

| Option | Outcome |
| --- | --- |
| Compare device numbers | Not built. They change with a remount, and S3 has none. |
| Put the endpoint or host into the location | Not built. The same backup must resume from another machine, and a late mount looks the same anyway. |
| Check the descriptor before a write | Insufficient: the unmount can follow the check. |
| **Check before the write, and read the descriptor and the object's presence after it** | The first check reads the previous log object, so it also notices an older copy of the same backup, and starts an audit. |

Wrong first version: an object that was absent after its write was a transient error. The base then retried for 2 minutes, during which nothing expired, and an
existing test failed. It now fails the base at once.

## Filling a gap

The audit copies a gap from the feed if GC has not passed it. The changes of an interval are a function of the history only without a recovery, so both ends of the
gap must lie outside every recovery window. Only the gap is written, never the objects after it.

## Do the tests notice?

The fixes were removed in groups, and directed tests failed for each group. `TestSeededDisasters` has 8 seeds:

| Removed | Seeds that fail |
| --- | --- |
| The check of a plan at its claim, and of the replay's continuity | 5. None did at first: a restore was interrupted at a random progress report, which rarely left it between its base and its log. |
| The check of a base against recoveries | 1 |
| The wait of a base for the log | 2 |
| The checks of the location, and the filling of gaps | 7 |
| The stores' rejection of reads during a restore | 4 |

A later repetition failed 3 seeds without the first row's checks, 2 without the second and third, and 6 without the fourth, but **none** without the last. A second defence had masked it: a restore now rejects a time at which its
source held a marker. The test therefore also scans the target between two attempts, and 3 seeds then fail.

It does not detect the removal of the end record or of the recorded task, which only the directed tests cover.
