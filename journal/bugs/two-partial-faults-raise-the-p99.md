# Open: two partial faults raise the p99 by more than a quarter

- **Found by:** the runs in [node-health.md](../node-health.md#results). `TestStoreThatOneClientCannotReachBarelyDelaysItsTransfers` and
  `TestStarvedStoreBarelyDelaysTransfers` repeat them, with `-measure -store-count 3 -rate 500`.

## A client that cannot reach a store
- **Symptom:** the transfers' p99 rose from 5.1 to 6.6 ms and from 3.5 to 4.6 ms, on 8 vCPUs of a shared machine. Earlier runs doubled it.
- **Cause:** each call to that store goes through another node, and so takes one more round trip. In virtual time a transfer takes 6 round trips instead of 5 if
  the payer's store is unreachable, and 7 if the payee's is. Of 480 transfers each, one took a round trip more than that, so no timeout or probe adds to it
  (`TestEachForwardedCallOfATransferCostsOneRoundTrip`). Where the network dominates, 1.4 times is therefore the least that forwarding costs.
- **Fix:** partial. A store that most requests reach only through another store is slow by the cause `clients`, and loses its leaders in about 4 s. One
  client among many does not move them, since its bad route would cost every client that store's capacity. On a shared disk, the p99 then went from 6 to 4,
  4 to 6, 8 to 11 and 3 to 4 ms, so the target is still missed.

## A starved store of three
- **Symptom:** the p99 rose from 3 to 5 ms in one run, and fell in two (6.8 to 5.8 ms, 5.2 to 4.2 ms). The store had lost its leaders within 3 s.
- **Cause:** not proven. A commit needs a follower's sync, and only one follower is left to give it in time. With a store that stayed stopped, the p99 rose from 5 to 18 and from
  6 to 14 ms, so the starved store's late replies are not needed for a miss. But other jobs shared the disk, and both runs had reached 12 ms or more a second before the fault.
- **Repeated** on a shared disk: from 4 to 4, 6 to 16.5, 7 to 6.5 and 10 to 4.5 ms.
- **Fix:** none. With six stores, no run missed the target.
- **Repeated** on 3 vCPUs: from 12 to 22, 9 to 16 and 21 to 16 ms on a shared disk, and from 9 to 11, 8 to 9 and 11 to 6 ms on a tmpfs. That supports the tail of the remaining follower's syncs as the cause.

## Both in virtual time
With 3 stores, 500 transfers/s, round trips of 1 ms and syncs that take no time, the p99 was 5.7 ms before either fault. It was 5.7 ms again from the fourth second of the starvation, and 5.8 ms from the fifth of the
partition, in one run each. Once the store has lost its leaders, no timeout, probe or choice of follower adds to the p99, which leaves the syncs and the CPUs of the two other stores. Until then the starved store
raised it to 184 ms, and the forwarding to 7.6 ms.
