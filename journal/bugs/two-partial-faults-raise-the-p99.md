# Open: two partial faults raise the p99 by more than a quarter

- **Found by:** the runs in [node-health.md](../node-health.md#results). `TestStoreThatOneClientCannotReachBarelyDelaysItsTransfers` and
  `TestStarvedStoreBarelyDelaysTransfers` repeat them, with `-measure -store-count 3 -rate 500`.

## A client that cannot reach a store
- **Symptom:** the transfers' p99 rose from 5.1 to 6.6 ms and from 3.5 to 4.6 ms, on 8 vCPUs of a shared machine. Earlier runs doubled it.
- **Cause:** each call to that store goes through another node, and so takes one more round trip. In virtual time a transfer takes 6 round trips instead of 5 if
  the payer's store is unreachable, and 7 if the payee's is. Of 480 transfers each, one took a round trip more than that, so no timeout or probe adds to it
  (`TestEachForwardedCallOfATransferCostsOneRoundTrip`). Where the network dominates, 1.4 times is therefore the least that forwarding costs.
- **Fix:** none. Only moving the store's leaders would remove the hop. One client's bad route would then cost every client that store's capacity, and a client
  that reaches one store would attract all leaders to it. It would need reports from most clients, as a slow node needs them from most peers.

## A starved store of three
- **Symptom:** the p99 rose from 3 to 5 ms in one run, and fell in two (6.8 to 5.8 ms, 5.2 to 4.2 ms). The store had lost its leaders within 3 s.
- **Cause:** not proven. A commit needs a follower's sync, and only one follower is left to give it in time. With a store that stayed stopped, the p99 rose from 5 to 18 and from
  6 to 14 ms, so the starved store's late replies are not needed for a miss. But other jobs shared the disk, and both runs had reached 12 ms or more a second before the fault.
- **Fix:** none. With six stores, no run missed the target.
