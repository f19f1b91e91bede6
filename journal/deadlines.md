# Deadlines in requests

## Problem

A store could not tell whether a caller still waited. In an overload it evaluated requests whose callers had left, and each such commit then cost a forced rollback, which is never shed. On 60 machines,
one weak store answered commits after 2 to 16 s, against a timeout of 2 s. [docs/architecture.md](../docs/architecture.md#deadlines) has the rules.

## Design

| Question | Choice | Rejected |
| --- | --- | --- |
| The encoding | The top 12 bits of the request id, in units of 8 ms. An earlier server only repeats the id. A flag in the caller's hello tells that the bits are a time, so no cluster version is needed. | A longer header or its spare bits, which both sides must negotiate before the first frame is queued. A field in each request message, which the router would have to set in the caller's object. |
| Unique ids | Each slot counts its own uses, and retires after 2^35. | One sequence of 35 bits, which a busy connection exhausts within days |
| The clock | The time counts from the arrival. A store thus overestimates it by the time in the network and in socket buffers. | An absolute deadline, which needs an estimate of the offset between two clocks |
| Ending a wait | The requests of a connection share a context for each sixteenth of their remaining time: about 8 timers a second, and one map look-up for a request. | A context for each request. A reused one, which a goroutine may retain. |
| Which methods | A list of those that start work | All but a list. A new method that finishes a transaction would expire by default. |
| The error | `CODE_OVERLOADED` with `is_queue_full` | `CODE_UNAVAILABLE`, with which one caller's short deadline marks the route as failed for all others |
| A commit's time | Three quarters of the caller's | All of it. The rejection then arrives after the caller has begun to resolve the outcome. |
| Repeating an expired commit | While the context lasts | Giving up, which would take a quarter of its time from a caller that waits out a failover |

## Safety

Expiry only rejects a request before its evaluation. The filter of duplicates has recorded a commit's id before that, so a duplicate gets an unknown outcome and never executes. A request that leaves a latch's
queue keeps its position until its predecessors have finished, because its successors wait only for it. A round rejects its expired calls one by one, and never abandons its latches.

In an overload the first waiter of a FIFO queue is always near its deadline. A load whose turn has begun therefore ignores its deadline: otherwise every turn would end in a rejection.

## Waits in the kernel

The shedder needs no signal of its own for them. Threads that the kernel does not run keep their processors, so goroutines queue behind them. With three stores of 16 processors on two cores, and 15,000 transfers/s for 8 s,
two of the stores rejected 15,000 and 37,000 requests. [The disk](bugs/cold-disk-serves-departed-callers.md) did need one.

## One overloaded key

Three stores and three meta members shared two cores of a host that withheld about a quarter of their time. Eight client processes paid into one wallet with a timeout of 4 s, and each rate ran once, for 5 s after 5 s.

| Offered | Closed loop, before and after | 1.5 times | 3 times | 10 times |
| --- | --- | --- | --- | --- |
| Committed transfers/s | 1,459 and 1,171 | 1,823 | 1,882 | 2,459 |

Larger groups make an overload cheaper for each transfer than 512 callers are, so the closed loop understates the peak. An earlier run, on one core with a timeout of 3 s and before delays stopped selecting the home,
committed 0, 350 and 3 a second after a peak of 711. It was not repeated on one core, so which difference mattered is unknown.
