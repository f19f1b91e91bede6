# A store that returns, and a store that stops

## Problem
About 3 s after a killed store had restarted, the transfer p99 was 1.4 to 1.9 s ([overload.md](overload.md)). On 60 busy
machines a paused store delayed transfers after it resumed, and a rolling restart had client errors ([scale.md](scale.md)).

All runs here had 3 meta members, 5 stores and the load generator on the same 4 vCPUs, with 200,000 wallets and merchant skew.
Four closed loops gave peaks of 9,400, 9,400, 10,000 and 13,600 transfers/s, so the fixed 7,500/s was 55 to 80% of the peak.

```sh
taskset -c 0-3 go test ./test/faults -v -measure -wallet-count 200000 -skew merchant -rate 7500 -run 'ReturningStore|Rolling'
```

## Wrong guesses
The suspects were all on the returning store: cold caches, deferred effects, and leaders that arrive before the log is applied.
Most of its new leaders served within 60 ms. Logging every long turn of the event loops showed that the **healthy leaders**
stalled, for 0.5 to 1 s, before any leader had moved.

## Causes
1. **The backlog was sent in one turn.** After one acknowledgement, Raft reads up to 16 MiB for each group from the log, with one
   system call for each entry. The other groups of that loop wait.
2. **It was sent several times.** Each heartbeat response releases another probe of 1 MiB. The returning store replayed its log
   for 0.5 s and then answered five heartbeats at once. One run sent 68 large appends, most of 1 MiB, for a backlog of about 19 MiB.
3. **A leader moved as soon as its own range had caught up,** while the target's loop still had turns of 0.3 s for other ranges.
   The old leader holds proposals during that time.
4. **`/health` answered 200 before the replay,** so a rolling restart stopped the next store while the last one was behind.
5. **A store exited 100 ms after its handover,** with batches in progress. Their locks and reservations waited for their TTLs.
6. **A graceful restart replayed up to 30 s of log,** in turns of 0.3 to 0.6 s.

## Options for the backlog
| Option | Result |
| --- | --- |
| Smaller appends | Not built. It shrinks the duplicates, but the turn still sends everything. |
| 1 MiB in flight for each follower | Not built. It would also end the pipelining of large entries. |
| A fixed chunk for each round trip | A follower never catches up with a range that writes more; a test shows this. |
| Rounds of 128 KiB plus twice the entries of the previous round | Chosen. Each entry is sent once. |

Package raft has no hook for this, but it accepts an empty result from `Storage.Entries`, and only an append reads applied entries.
Rounds are unlimited while another follower has a fault, because the quorum may then need the lagging one.

## Results
The highest transfer p99 of a second after the return from an outage of 8 s, in ms, in alternating runs. Causes 1 to 4 were fixed
together. Seconds without a fault had 100 to 400 ms. No run had an error.

| Fault | Before | After |
| --- | --- | --- |
| SIGKILL | 432, 872, 1,147 | 315, 238, 215 |
| SIGSTOP | 807, 942, 967 | 276, 391, 451 |

On an earlier commit, four runs of the old code at 7,000/s to 7,500/s had 840, 2,064, 1,384 and 2,195 ms after SIGKILL, the last three with extra
logging. Two runs of the new code at 75% of their own peak had 1,229 ms (10,234/s) and 696 ms (7,079/s). In the first, the p99 stayed near 0.9 s to the end, so
that rate was probably above the capacity with compactions.

A restart of all 8 nodes, one every 4 s, with each further change. Two runs each, in ms:

| Change | Transfer p99 | Slowest transfer | Slowest read |
| --- | --- | --- | --- |
| Causes 1 to 4 | 386, 586 | 1,794, 2,099 | 882, 808 |
| The store waits for its batches | 390, 417 | 1,087, 989 | 253, 306 |
| It also flushes a checkpoint | 348, 262 | 1,013, 823 | 306, 213 |

One node every 2 s, or as soon as the previous one was healthy, in six alternating pairs without an error:

| Code | Transfer p99 | Slowest transfer | Slowest read |
| --- | --- | --- | --- |
| Before | 1,579, 1,458, 2,130, 661, 2,693, 1,082 | 3,459, 2,636, 3,607, 1,488, 3,633, 2,054 | 881, 961, 779, 872, 920, 973 |
| After | 905, 4,006, 873, 588, 567, 1,468 | 1,564, 4,592, 1,426, 1,599, 1,294, 1,919 | 775, 774, 609, 412, 353, 912 |
| After, four more runs at `81df026` | 688, 891, 287, 616 | 1,402, 1,564, 871, 1,560 | 761, 475, 221, 871 |

## Reading the backlog
The rounds were still read on the event loop, with one system call for each entry, so a cold or slow disk delayed every group of that loop. With
1 ms for a read, a commit waited for a whole round. `Storage.Entries` now returns nothing for entries that are not cached, and one goroutine for
each loop reads them. The result is offered to Raft at once and then dropped, so a loop holds at most 4 MiB. Putting it in the log's cache was
rejected: 400 groups that catch up together would evict each other's rounds.

The read holds no pin on its segment. A truncation can recycle the file meanwhile, so an error counts only if the entries are still in the log.
The first version sent an unlimited round as appends of 1 MiB, where the first had had 128 KiB. A follower with a full disk rejected those
forever, which `TestFullFollowerAcceptsTheBacklogThatItsQuorumNeeds` showed in 18 of 18 runs. A blocked loop used to reveal a hung read; the reader now reports its delay to the check for a slow disk.

## The length of the test
These runs lengthened the mix of `TestRollingRestartCausesNoClientError` from 20 to 32 s. The test fails if the mix ends before the last
restart, so that also loosened its bound on a restart. It is 20 s again. One run each at 200 transfers/s, on two busy vCPUs:

| Planted bug | 20 s | 32 s |
| --- | --- | --- |
| None | Passes | Passes |
| A store does not hand over its leaders | Fails, at 973 ms of 800 | Fails, at 804 ms |
| A node exits 1.2 s late | Fails | **Passes** |
| A node exits 2.2 s late | Fails | Fails |

The margin for a missing handover is small in both. The selectable rate changes nothing without `-load-share`. At 7,500 transfers/s
the restarts may outlast the mix; use `81df026` to repeat the runs above.

## Not solved
- The test's bound of 800 ms for the slowest call holds at its default rate (105 ms), and in none of these runs.
- The second run after the change fell behind and had not recovered 10 s after the last restart. Its cause was not traced, nor
  that of the reads of 0.8 s.
- The client errors of the 60 machines did not occur here, with either code, and that cluster has not been run again.
- With one vCPU for each of 3 stores, two stores could not carry 75% of the peak, so that setup measured only overload.
- A batch that reaches a store as it exits still has an unknown outcome, which its client resolves.
