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
