# Retries that successes pay for

## Problem
Every bound of [the client's limiter](overload.md) was a constant for one client: 512 calls before any control, a floor of 128, and 1,000 retries a second. Their sum over
100 clients [sustained an overload](bugs/many-clients-sustain-an-overload.md). Most retries [escaped the limit](bugs/retries-escape-the-limit.md) altogether, and a delay
[selected a costlier path](bugs/delays-select-the-costlier-path.md). Lower constants would only have moved the collapse to more clients.

## Design
| Choice | Reason |
| --- | --- |
| The floor of the limit is 50 ms of the client's successes, and otherwise one call. | That sum is independent of the number of clients. |
| Congestion alone leaves 32 calls, and 1.25 times the latency without a queue. | Stores report congestion even at 65% of their capacity. Clients with a backlog would yield to the others for ever. |
| A budget belongs to the store, range or key that failed, and exists only while calls fail there. | With one budget, a dead store would starve the retries for all others. A call without a failure costs one more atomic load. |
| A successful retry pays two tokens. | A backlog doubles its retries with each round trip, and needs no other traffic to drain. |
| New calls wait behind the retries of an overloaded store or key. | Otherwise every arrival gets a free attempt, and overtakes them. |
| A call that waits for a token frees its slot. | Holding it would let one store of three that rejects everything stop the calls to the other two. |
| In a large cluster, a third of the stores must be congested or reject. | On 60 machines, one weak store rejected up to 18,000 requests a second and missed its pings, which carry the congestion marks. |

## The model
`internal/admission/overload_model_test.go` runs the real limiter, budgets and shedding rule in virtual time, with a service time for each request. A rejection costs a quarter of that,
which is a guess. These steps offered twice the capacity of three stores for 4 s, and then 65%. Each figure is one run.

| Step | 100 clients: goodput; failed calls | 1,000 clients: goodput; attempts for each commit |
| --- | --- | --- |
| A floor of one call; budgets with 64 tokens and a probe every 25 ms | 93 to 98%; 872 | Falling to 25%; 9.8 |
| 8 tokens; probes back off to 400 ms; new calls wait behind retries; additive growth under congestion | 94 to 100%; 165 | 66 to 73%; 3.9 to 5.6 |
| Calls that wait for a budget count as a backlog; growth of at most 4% under congestion | Not run | 68 to 83%; falling to 2.0 |

The second and third rows were measured only as wholes. **Wrong guess:** that one probe for each client is harmless. The stalled calls of 1,000 clients all ended up probing one store, whose CPU
went to rejections. **Wrong guess:** that a limit of its own successes is fair. It has no restoring force, and limits drifted apart by a factor of ten, so growth under congestion is additive.

Putting one loop back fails these tests, in one run each:

| Loop | Result |
| --- | --- |
| A floor of 128 calls | 2.0 attempts for each commit with 48 clients, instead of 1.1 to 1.4 |
| Retries without a budget | Nothing commits in seconds 3 and 4 after a stall of 3 s, instead of 95 to 100% of the capacity. |
| Retries outside the limit | 2.0 attempts for each commit |
| New calls overtake retries | 1.5 attempts for each commit beside a store that rejects everything, instead of 1.01 |
| Calls start until their deadlines | 629 calls fail after that store has recovered, instead of none. |
| Failures count as throughput | Its unit test fails. |

## What tests corrected
- A home relayed a range's lack of lock memory as the overload of a store. With a floor of 512 that had been harmless; now it throttled the whole client. The home reports a full queue instead.
- Hundreds of overlapping batches meet a store's full wait table up to three times within milliseconds, and then succeed at another home. With two free retries they waited for tokens until their
  deadlines, so a full queue has six.

## Real processes
Three stores on 10 vCPUs. In all but the first run the host withheld 25 to 50% of the CPU time, and the capacity varied between 1,700 and 2,700 transfers/s, so these show the shape and no rate.

| Load | Result |
| --- | --- |
| 100 clients at 65%, twice the capacity for 4 s; the first version, at a capacity of 12,500/s | 234 rejections a second 25 s later, instead of about 100,000, and no failure. Calls failed for 12 s after the surge. |
| The same with the final budgets | One run had no failure at all. In another, the machine slowed by a third and the backlog was still draining. |
| The sequenced transfer, 48 clients, 4 ms, 39%; all nodes pause for 3 s | No failure, and the earlier p99 within about 9 s, in 2 of 2 runs. A third, at a fixed 1,000/s, failed 6 calls. |
| The same at three times the capacity for 8 s, with a timeout of 10 s | Errors ended 10 s after the surge. With the rule of half the timeout, they ended after 4 s. One run each. |
| Batches, 48 clients, a timeout of 2 s, two runs | About 90% of the capacity at 1.5 times. 117 and 49% at 3 times, where the stores stayed congested. At 10 times the one process of all clients was short of CPU, and committed almost nothing for seconds. |

A kill of the oracle leader at 80% of the peak failed no call even before these changes, in 2 of 2 runs at a peak of 15,000/s, so its earlier collapse was not reproduced.

**A trap:** after a pause of all nodes, the redials of 48 clients made the test's delaying proxy spend its time in garbage collection. That looked like an outage of 15 s, with the old code too.

## Not solved
- [Very many clients](bugs/surge-of-very-many-clients.md).
- The estimate of the throughput rises fast and falls slowly, and so is up to twice too high for a client with a few calls in each interval. Its queue then admits calls that it rejects later.
- Rejected low-priority requests still have a fixed budget for each client.
