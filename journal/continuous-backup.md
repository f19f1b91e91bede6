# Continuous backup and standby

Problem: a backup was one snapshot, so a lost cluster cost every commit since the last one, and a restore of 2 TB takes far longer than the 30 s in
which a standby should serve.

## The log

| Option | Outcome |
| --- | --- |
| Each store uploads its ranges' changes | Not built. Every store needs credentials, a checkpoint is the minimum over ranges that move, and a restore merges thousands of streams. |
| A checkpoint object that the uploader rewrites | Not built. It can claim objects that were deleted since, and two uploaders need a compare-and-swap. |
| Objects named by their start, created only if absent | Not built. It fences uploaders, but needs conditional writes, and finding a gap means reading every object. |
| **One process reads the feed, and names each object by its interval** | The changes of an interval are a function of the cluster's history, so duplicates and overlaps agree. Coverage is computed from a listing, and nothing else records progress. |

Uploads are serial. With several in flight, a kill leaves a later object without an earlier one, and a restore could not tell that from a deleted
object. Now every gap is damage, and a restore without `--at` refuses it instead of silently stopping early. A listing is not atomic either, so a gap
counts only after a second one.

The hold moves in meta's own command, and only when the cursor rises. With the feed's named hold, a crash loop against a read-only bucket would renew it
for ever, and the lag would vanish from the status when it expired, just when it matters.

Wrong first version: a resumed uploader continued after the newest base. If it was killed while the log was behind the start of an unfinished base,
that left a gap, which stops every standby. It continues after the newest log object (`TestBackupThatIsKilledDuringABaseResumesWithoutAGap`).

The S3 library is minio-go. Its credential providers are listed explicitly, so the default never queries a metadata service. Encryption is the
standard library's AES-GCM on whole objects, which are already verified whole in memory.

## Whole transactions on a standby

| Option | Outcome |
| --- | --- |
| Ingest versions at the source's timestamps, and cap reads at a replicated time | Not built. It is the fastest, and keeps history, but changes the oracle, every read path and GC. A promotion must also delete the versions above its time. |
| **One Percolator transaction for many whole commits, with the position in its primary key** | Reads need no change. The position is atomic with the rows, and a write conflict on that key fences a replaced applier. A hot key is written once for each transaction. |
| The same, with the position in meta | Not built. It needs an intent before each transaction, whose outcome expires, and a recovery of meta loses it. It would keep the marker out of scans, which stores now do instead. |

A restore to a time is the same replay, followed by the steps of a promotion.

### The rate of the replay

| Measurement | Result |
| --- | --- |
| 3.2 million changes and a base of 1 million rows, 3 stores with one replica, 8 vCPUs | 6.7 and 7.2 s with steps of 12 MiB, and 6.9 s twice with 48 MiB: no gain on loopback |
| A commit of 37,000 keys on 12 stores, in virtual time with a round trip of 3.5 ms | 80 ms, and 42 ms once the lock memory of all stores is requested at once |

At 320,000 changes/s a step of 12 MiB may take 115 ms, so the round trips matter on a real network. Steps therefore grow with the number of stores, to
48 MiB. That gain is computed, not measured. A restore to a time needs no atomic steps, and could merge the log into the base and load the result,
at about 2 million small rows/s instead of 350,000 changes/s. That needs a sort of the whole log on disk, and is not built.

## Refusing requests

A flag in meta would reach stores by heartbeat, so safety would depend on timing. The state is in each range's descriptor instead. It only advances,
because a replaced restore can still have a request in flight that would otherwise lock a promoted cluster. A standby accepts a prewrite only if the
restore has marked it. Testing its primary key instead [let other programs write](bugs/standby-accepts-marker-transactions.md). Reads are refused until the base is whole, and the safe point then excludes the
snapshots that were opened earlier.

## The epoch of a promotion

The first version raised none: a standby has its own cluster id, which every connection checks. That was wrong, because an id says only that two clusters differ,
and not which one is current.

| Party | What it could do after a promotion | Now |
| --- | --- | --- |
| A client or gateway with both clusters' endpoints | Select the old primary if that had more of them, and stay there. On the promoted cluster, it stopped when the old primary returned and tied. | A replaced cluster counts in no tally. Foreign endpoints are probed every 3 s for the life of the client. |
| A restarted client with the old endpoints or id | Commit to the old primary for ever. | `--source-endpoints` fences that cluster, at the promotion or later. |
| A feed consumer | Resume at a cursor of the old primary that was above the new safe point, and so keep lost commits and miss new ones. | A cursor can carry its cluster id. |
| A commit token | Resolve as committed on the old primary, and fail as an invalid argument on the new one, which suggests that nothing happened. | A fenced cluster serves no application, and the new one reports an unknown outcome. |
| The old primary's backup writer | Expire the shared history before the new cluster has a backup, and append lost commits that a restore would use without a word. | `promotion.json` stops the expiry, and causes warnings. |

| Option for the fence | Outcome |
| --- | --- |
| Meta stops issuing timestamps | Not built. It is one command, but the lost commits could then not be listed, nor the last ones stored. |
| **A last restore phase in each range, and the successor in meta** | The stores enforce it for clients of any release. The barrier and the wait for locks of a restore then bound the last commit, so a planned promotion loses none. |
| A client that sees both clusters fences the old one | Rejected: any application could stop a cluster for ever. |
| The backup writer fences its cluster when it finds `promotion.json` | Rejected: a drill, or write access to the bucket, would stop production. |

A lost response can make a store reject the retry of a commit that has succeeded. Clients already report that as unknown or resolve it, which
`TestPromotionThatFencesItsSourceUnderLoadLosesNoCommit` checks.

## Do the tests notice?

Fourteen bugs were planted one at a time, and a directed test failed for each: a cursor that advances after a failed upload, a chain that ignores gaps, no
hold, a hold that is renewed without progress, expiry that trusts a manifest, resumption after the newest base, the first change of a key instead of
the last, no check of the marker's owner, a range state that goes back, no advance of the oracle, a split that drops the state, reads during the load, no
safe point before the ranges open, and a promotion that does not wait.

The simulation ran with two of them. It caught the wrong change in 6 of 6 seeds, and the advancing cursor in none: that leaves a gap, which the backup reports
and heals with a new base, so no restore is wrong. None of these tests had a fault in the cluster under restore, which hid a [stall](bugs/restore-refuses-its-own-probe.md).

## Three pairs of runs at 20,000 transfers/s

The command is that of [the manual](../docs/performance.md#continuous-backup-and-standby).

One 32-core AMD EPYC machine and one disk hold both clusters and the backup's directory. The runs alternate with the mode `none`, without `FEED`. The lags of the backup and the standby are
sampled from `perkv status`, which is itself up to 0.5 s late. At commit `85c01950`, every run held its rate without an error. Only the third pair was within the bounds.

| 20,000 transfers/s | First pair | Second | Third |
| --- | --- | --- | --- |
| CPU time that the host withheld, s: alone; with a backup, a standby and a feed | 95; 126 | 18; 35 | 14; 1 |
| Transfer / read p99 alone, ms | 33 / 10 | 17 / 5.8 | 11 / 4.3 |
| With all three | 52 / 19 | 29 / 11 | 10 / 4.4 |
| CPU of the primary's servers, µs: alone; with all three | 483; 460 | 574; 546 | 588; 590 |
| Lag of the feed, s: median; maximum | 0.20; 0.36 | 0.18; 0.27 | 0.18; 0.24 |
| Lag of the backup | 0.9; 1.6 | 0.7; 1.3 | 0.9; 1.1 |
| Lag of the standby | 1.3; 1.9 | 1.1; 1.6 | 0.9; 1.5 |
| `perkv promote`, s | 0.6 | 0.3 | 0.6 |
