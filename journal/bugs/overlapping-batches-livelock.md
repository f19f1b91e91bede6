# Batches with several contended keys livelocked

- **Found by:** a model-run test of the clients, on real processes, without a fault.
- **Symptom:** 64 callers that each added to 8 of 60 wallets committed 2 to 3 batches/s, and about half of the calls missed a deadline of 10 s.
- **Cause:** hold and wait. A batch kept each reservation while it waited for the next, and the ranks order only a home against its other keys.
  Only a timer ended a cycle, and the revoked home did not know, so its group aborted. Within one home, the groups of smaller batches could
  also consume a batch's claims in turn, so that it was never ready.
- **Fix:** wound-wait by the age of a batch, which needs no agreement on ranks.
  - A request for several keys skips the busy ones. Each of those then waits in a request of its own, so all wait in parallel.
  - If a batch waits for a younger one, the key's leader sends `YieldClaim` to the holder's home. Unless its running group uses the key, that
    home requests it again, and queues behind the older batch. No group aborts for it.
  - `UpdatePriority` keeps a shared claim at the age of its oldest member.
  - A home keeps the claims of its oldest member that three groups have bypassed, for at most one TTL.
- **Result:** commits/s on 3 real stores of a loaded machine, one run of 20 s each. No call missed its deadline. The old rates are the finder's.

  | Keys of a batch | Callers | Before | After |
  | --- | --: | --: | --: |
  | 8 of 60 | 64 | 2 to 3 | 374 |
  | 8 of 60 | 512 | 1 | 298 |
  | 4, from pools of 16 | 256 | 13 | 762 |
  | 3, from pools of 20 | 1,000 | 26 | 992 |
  | 8 of 1,000 | 1,000 | 80 | 951 |

- **Failed attempts:**
  - Batches of over 16 keys at first still continued as transactions after 2 s in a queue. With 20 of 100 keys and 256 callers, 56% of the
    calls then missed the deadline. Only a batch with no older one ahead does so now: 171/s, and no miss.
  - With 3,000 callers of 8 keys, a store reaches its limit of 4,096 waits, and refuses most calls with `ErrOverloaded`. It commits 200 to
    900/s after a slow start of up to 4 s; if the callers retry without any pause, far fewer, and none in some seconds. Admitting the first
    waiters of each key beyond the limit gained nothing.
- **Not taken:** one common home for all batches with three hot keys. A prototype reached 6,300/s in the first row, but it depends on the ranks,
  so it does not cover a cold start.
- **Remaining:** a reservation can still expire while its batch waits. In virtual time, 8 to 39% of such groups aborted and retried, with their age.
  See also [large batches](large-batches-send-a-request-per-key.md), [transactions](batches-and-transactions-wait-in-cycles.md)
  and [the wait limit](batches-exhaust-the-wait-limit.md).
- **Cost:** two methods and three fields in wire 3, and a further round trip for a busy key. `bench wallet --skew merchant`, both builds side by
  side: 5,501, 6,267 and 6,846 transfers/s before; 5,220, 6,141 and 6,975 after.
- **Tests:** `TestOverlappingBatchesMakeProgress`, `TestBatchIsNotStarvedByTheGroupsOfItsHome`, `TestHolderYieldsToABatchWhosePriorityBecomesOlder`.
