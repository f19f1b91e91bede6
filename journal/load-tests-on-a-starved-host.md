# The load tests after the retry budgets

## Method
The load tests on real processes had not all run since [the retry budgets](success-paid-retries.md). Each ran once at 66b744cb on 3 to 11 vCPUs, of which the host withheld about 40%, partly beside builds.
Three stores then carried 1,000 to 3,300 transfers/s, a tenth of the usual. The runs thus show only gross differences from 469ac2b4, and no target. No check of a history found a violation.

## Results
| Test | Result | 469ac2b4, at about the same time |
| --- | --- | --- |
| 8,000 and 40,000 callers that repeat rejections | Pass | Not run |
| 60 stores, all but one machine restarted gracefully | Pass | Not run |
| Surges and kills, one client | **Failed:** 72, 79 and 53% of the peak at 1.5, 3 and 10 times; recovery 11 s after the oracle's kill | See below |
| The same with 16 client processes | **Failed:** 106, 59 and 61%; recovery 12 s after a store's kill | See below |
| 20,000 ranges | **Failed:** the killed store was not healthy after 60 s, and 10,234 calls failed | The same, with 31,709 |
| Slow nodes among 3 and 6 stores | Leaders left each delayed or starved node within about 6 s. **Failed:** the p99 rose by 1.3 to 1.5 times in four of eight faults. | Not run |
| A client that cannot reach a store | **Failed:** a p99 of 2 to 8 s | A p99 of 1.7 and 3.9 s |
| Growth from 3 to 6 stores | The replicas balanced. **Failed:** the stores did not carry its 2,000 transfers/s even before the growth. | Not run |
| Slow nodes among 24 stores | Could not start: the test's proxy was starved | Not run |
| 201 stores | Not run | Not run |

The slow-node runs used a changed proxy, because its look-up of each connection's process outlasted the handshake. That proxy passes a new connection's first bytes, which may explain the unreachable store's row.

## Surges at equal loads
Each build derives its load from its own peak. The release first seemed to pass more phases, but its peaks were a third lower. Two further pairs of runs had 16 client processes, a common peak, and [the fix of the first burst](bugs/first-burst-is-rejected.md).
A cell has the share of that peak that committed, and the seconds until the recovery. The host withheld less during the surges than during the peak.

| Phase | Now | 469ac2b4 |
| --- | --- | --- |
| 1.5 times | 145%, 2; 147%, 0 | 121%, 11; 148%, 3 |
| 3 times | 235%, 1; 200%, 2 | 154%, 3; 134%, 3 |
| 10 times | 103%, 2; 25%, 4 | 82%, 3; 31%, 6 |
| A store killed at 80% | 79%, 0; 80%, 0 | 78%, 14; 78%, 10 |
