# Client: timestamps, routing and two-phase commit

## Problem
A transfer with its reads needs 4.75 timestamps, 3.75 reads and one commit, in 100 us of client CPU, with thousands of
goroutines on one client. A failover has 2 s, of which the election takes one. No failure may be reported for a
transaction that can still commit.

## Decisions
The alternatives in this section were rejected by reasoning and were not built.

- **No goroutine on the success path.** Callers and completion callbacks send timestamp requests and secondary commits.
  A multi-range operation starts its requests asynchronously and wakes its caller once. Goroutines exist for retries.
- **Timestamp pipelining.** With one request in flight, a caller waits 1.5 round trips on average and up to 2. A request
  every quarter round trip bounds that near 1.25. The test sends 4,000 callers over a 4 ms link and requires at most 1.4
  round trips for each, with at least 20 callers per request.
- **A failed timestamp request keeps its waiters.** Failing the batch and letting callers rejoin is simpler, but wakes
  every blocked goroutine at each backoff step of an election.
- **Routes are never evicted.** A failure moves the target to the next replica and schedules a background refresh. When
  only one half of a split is known, the other keeps the parent's replicas, which works because requests name no range.
- **The leader fetches the commit timestamp.** The number of round trips is the same, and the client saves a wake-up.
- **A commit that reached a store is unknown when the context ends,** even if every answer claimed "no effect". This
  gives some needless unknown outcomes during an outage; in exchange, a wrong code from a store during a failover cannot
  roll back the secondaries of a committed transaction.
- **Snapshots age by sweeps, not by a clock.** Opening one links it into one of 64 lists. A periodic sweep marks the
  entries, and only an entry that is seen twice causes a hold.

## Measurements
Both on a 32-core AMD EPYC with a load average above 40 from other jobs, so they are upper bounds.

| What | Result |
| --- | --- |
| Route look-up, 150,000 ranges, random keys (`BenchmarkFindRoute`, one run) | 2.5 us, no allocation |
| `perkv bench wallet --api interactive --skew uniform --concurrency 1000`, `GOMAXPROCS=3`, 3 s and 8 s | 121 and 114 us of client CPU per transfer, at 9,200 and 10,300 transfers/s |

The second figure includes the load generator and its checks, and is above the target. Its profile is flat: transport
reader 17%, write system calls 11%, `select` 12%, commit 13%, allocation 9%, timestamps 7%, route look-up 5% (the shares
overlap). Almost half of the `select` time is the locking of channels, the shared `ctx.Done()` among them.

## Bugs that tests found
1. **A meta leader that answers only pings cost three timeouts** (2.47 s for a 1 s election). After a timeout the client
   asked the other members once, they still named the old leader, and the retry waited for a whole timeout again. The
   members are now asked every 20 ms while a retry is pending, and the retry is abandoned when they name another leader.
2. **A slow range delayed the redirect of another.** The fan-out waited for all first attempts before any retry. If the
   primary's prewrite was redirected while a secondary was slow, the primary stayed unlocked and no keep-alive was sent.
   The keep-alive test saw a count of zero. A failure now starts its retry at once.
3. **A long transaction aborted when its primary's leader moved.** The keep-alive interval grew with the age of the
   transaction, to 1 s, but keep-alives are not replicated: the new leader restarted the prewrite's TTL of 740 ms, and a
   redirected keep-alive was not repeated. It showed as an occasional failure of the large-transaction test, whenever
   the balancer moved that leader. The interval now stays at a third of the prewrite's TTL, and a failed keep-alive is
   repeated once. A TTL below 300 ms still lets the interval grow to 100 ms, to bound the load when many small
   transactions stall together; one of those can abort at a leader change, and is retried.
4. **A transaction that was too large for a store's lock memory never ended.** Its own locks made the store answer
   "overloaded", one slow retry stays within the client's budget, and keep-alives protected the locks, so every other
   writer was refused too. Found by committing 500,000 keys to stores with a 32 MiB memory limit. One request now gives
   up after 60 refusals, and the transaction rolls back.
