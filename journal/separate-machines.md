# The new request path on separate machines

The fast path, client-confirmed reads and node health were built and measured on one machine, where a round trip costs 0.05 ms and
a packet almost nothing. There they gave 1.0 to 1.3 times the release's throughput.

## Questions that one machine cannot answer

1. With round trips of several milliseconds and a CPU cost for each packet, do five round trips and a quarter of the Raft messages halve
   the median, and cut the p99 to a third? A busy client asks followers to confirm its reads only above 0.5 ms, so that path has not run under load.
2. What sets the p99 there: hot keys, the oracle, or the slowest host?
3. Does node health tell a slow store from hosts that differ by a factor of 2?
4. Does every acknowledged transfer survive a power loss on all nodes, now that one follower is lazy, and does the cluster return by itself?

The smallest cluster in which a transfer's ranges rarely share a store is a fifth of Dover's: 12 stores of 4 vCPUs in 3 zones, 8 million
wallets, 1,600 ranges and 16,000 transfers/s, with 3 meta members and 12 client processes on 3 machines.
