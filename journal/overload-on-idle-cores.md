# Surges and faults on idle cores

## Method
[The retry budgets](success-paid-retries.md) had been measured only on a host that withheld half of the CPU time. These runs used one machine of 32 vCPUs, on which two to six clusters ran side by side. Builds alternated, three runs each.
Unless stated, three stores of one thread served 48 clients in one process, with the wallet mix's skew and no reads. The capacity is that of 1,500 callers in a closed loop. The harness is not in the repository, and checked no ledger.

## Surges
Plain batches, with deadlines of 2 s and a capacity of 15,000 to 23,000 a second. Each figure is the share of it that committed. Errors ended within 2 s of each surge of up to 3 times, and within 5 s in the release.

| Build | First surge | Second surge |
| --- | --- | --- |
| 469ac2b4 | 1.5 times: 91, 102, 102% | 3 times: 102, 72, 86% |
| With the budgets and [their fixes](bugs/outage-empties-a-healthy-budget.md) | 1.5 times: 90, 87, 100% | 3 times: 74, 73, 73% |
| The same, in the other order | 3 times: 55, 91, 88% | 1.5 times: 89, 83, 77% |
| With the faster growth below | 3 times: 88, 86, 92% | 1.5 times: 78, 81, 84% |

The second surge is mostly lower, whatever its size, with saturated stores and few rejections. The capacity was measured on empty stores, so their growth is the probable cause. That was not confirmed.
The release kept more calls in flight, and its stores rejected 36,000 to 68,000 requests a second instead of under 2,400.
At 10 times, the arrivals saturated the clients' process, and 13 to 34% committed ([known](bugs/overload-misses-its-targets.md)). In one of six runs, errors then lasted for 5 s.

**Wrong guess:** that the 73% came from a limit that had stayed low. **Removed:** a rule that demanded half of the timeout from every waiter behind a late one. The second surge committed 74, 64 and 70% with it, and 104, 72 and 69% without.

## The growth of a limit
While stores were congested, a limit grew by a quarter of a call in each interval. One of thousands thus never left its floor of 50 ms, which the throughput at that limit sets. It now grows by 4% once the rejections have ended.

One client offered 80% of its peak of 22,000 to 30,000 transfers/s, with reads and deadlines of 2 s, and the oracle leader was killed.

| Growth | Transfers that failed after the kill | Seconds until the last error or a p99 above 1 s |
| --- | --- | --- |
| A quarter of a call | 31,739; 2; 21,955 | 5, 3, 9 |
| 4% | 2; 0; 48 | 3, 3, 5 |

An earlier series with a quarter of a call took 2, 13 and 2 s, and the release under 1 s in all three. With 48 clients the change shows no gain.

## Faults
The load is 80% of what two stores carry. Sequenced transfers had round trips of 4 ms and deadlines of 10 s, and plain ones 2 s. A zone is the oracle leader and one store, and was paused.

| Fault | Build | Slowest transfer, s | Failed calls |
| --- | --- | --- | --- |
| Zone, sequenced | 469ac2b4, whose two stores carry 3,700 to 5,100 a second | 6.7, 10, 9.7 | 0, 2, 0 |
| | Now, at 7,300 to 8,300 | 3.1, 2.0, 4.2 | 0, 0, 0; 66 in one of six runs before the faster growth |
| Zone, plain | 469ac2b4 | The deadline | 24,652; 39,259; 14,251 |
| | Before the faster growth | The deadline | 1,116; 935; 1,264 |
| Oracle leader killed, sequenced | Before the budgets' fixes | 1.3; 2.0 to 3.9 in five runs with a backlog from the zone | 0 |
| Rolling restart, sequenced | Before the faster growth | 2.5 to 4.0 | 0 |
| All nodes paused for 3 s, sequenced, at 45% of that capacity | Before the budgets' fixes | 4.4 to 7.3; back to normal 5 to 7 s after the pause | 0 in six runs |

A zone's failover takes 1 s. At 80% its backlog needs 4 s more even at the full capacity, but the stores then mostly committed only 56 to 97% of it, so the backlog grew for several seconds. Their growth may explain that too.
A restart loses less time, but the next one began 1 s after a store was healthy, so the backlogs seemed to add up. [A later trace](faults-in-virtual-time.md) found uneven leaders behind both.

The earlier collapse after a pause of all nodes did not repeat with a proxy that allocates 2 KiB for a new connection instead of 64.

## Throughput against 469ac2b4
| Load | 469ac2b4 | With the budgets' fixes |
| --- | --- | --- |
| 32 client processes, transfers/s, two runs in each turn | 51,873; 61,219; 70,907; 65,640; 65,133; 66,788 | 64,127; 71,066; 65,283; 69,231; 64,701; 66,078 |
| Batches of 1,000 random keys a second, 3 threads a store on 8 vCPUs | 281, 313, 309 | 289, 311, 307 |
| The same, if keys beyond the 16th count half toward a load split | | 315, 297, 315 |

The medians of the first row are equal, so the earlier ratio of 0.92 was noise. The last row had 18 to 22 ranges instead of 28 to 32. Its gain is within the noise, so it was not kept,
and the splits do not explain [the gap to a125263](side-workloads.md#batches-of-random-keys).

## The busiest merchant
In virtual time, the ten busiest merchants at their rates for 160,000 transfers/s failed no call on 12 stores after a stall of 1 s of the busiest one's leader, at round trips of 4 and 31 ms. That is one run each.
The failures on 60 machines were thus not reproduced. Their message was that of a retry that its budget had rejected, or of a deadline, and [the budget could stay empty](bugs/cancelled-callers-never-recover.md).
