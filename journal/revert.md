# Undoing a time window

`perkv revert` must know each key's value before the window, and must never overwrite a later write, however it races with the command.

| Option | Why not, or result |
| --- | --- |
| Compare the snapshots at both ends | It scans the whole span twice, and misses a key that was written since with the same value. |
| A batch with `CompareValue` on the window's last value | The same blind spot: a balance that went up by 5 and down by 5 would be overwritten. |
| Follow the feed in commit order | It needs a set of all keys seen, without a bound. |
| **Read the window's changes by span, and the later ones inside each transaction** | The transaction knows every version up to its start, and conflicts with any later one. A span whose keys exceed 128 MiB is divided at their median and read again. |

Reverting 20 s of the wallet mix on 500,000 wallets gave a scan equal to the earlier one. One run each on a busy machine, with 1.7 to 1.9 million keys and
300 MB of memory: 41 s with one transaction at a time, and 26 s with 16. The dry run took 15 to 16 s either way, so reading the window is the next cost.

A key that has its earlier value again is listed, not hidden: the command cannot tell an earlier revert from a coincidence. With the read of later
changes skipped on a retry, `TestRevertOverwritesNoConcurrentWriteDuringAFailover` failed in 10 of 10 runs.

## Whole transactions

Reverting single keys [tore transfers](bugs/revert-tears-transactions.md). The unit had to become the group of transactions that shared keys connect.

| Option | Why not, or result |
| --- | --- |
| Revert each transaction whose keys are untouched, newest first | It undoes more, but commits once for each transaction, and an interruption leaves a state that no repetition can tell from later writes. |
| Keep the keys of the whole key space for the grouping | Not needed: a group that leaves the span is left anyway, so a read outside the span only marks commits. |
| Sort the keys by group in a temporary file | It writes users' values to a disk that nobody has sized. |
| **A union-find forest over commit timestamps, then passes that each fit into memory** | The span's window is read twice, and once more for each 128 MiB of groups that cross its parts. |

A group's keys can be anywhere in the span, so each transaction would have read all later changes. They are now read once for each 16 transactions.
A dry run of 20 s of uniform transfers, with 297,000 keys, takes 4.0 to 5.2 s instead of 2.1 to 2.3 s (three alternating runs, on a busy machine).
The revert itself took 5.6 s, and gave a scan equal to the earlier one. `--allow-partial` keeps the former behaviour for independent keys.

## Relative times

Refusing `now` and `10m ago` would need no state, but breaks documented commands. A hold at the window's start would outlive the command and stop GC for a day.
So the window is recorded in the name of a hold whose own timestamp is its expiry. That needs no new format, and works on a cluster of the previous release.
