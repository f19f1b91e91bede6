# Open: packet loss and jitter keep a node's leaders beyond 5 s

- **Found by:** a model-run comparison of the promises with the pages on internals.
- **Symptom:** a store that lost 5% of its packets, or whose every sixth heartbeat was 18 ms late, kept its leaders for 11 to 15 s. The promise is about 5 s.
- **Cause:** a link yields ten samples a second. Late ones count only once they recur in most of six blocks of 25 samples, which tells them from one incident.
  An excess below 25 ms then needs 3 s more for its confirmation.
- **Attempt:** shorter blocks, in virtual time with five stores. An incident is six stalls of 80 ms within 2 s, and each run had five. Each cell has three runs.

  | Samples in a block | Loss, s | Jitter, s | Verdicts after incidents |
  | --- | --- | --- | --- |
  | 25, as now | 10.7, 10.9, 13.8 | 12.8, 12.8, 14.6 | 0, 0, 2 |
  | 10 | 6.4, 10.5, 14.0 | 7.8, 7.8, 8.0 | 1, 1, 1 |
  | 5 | 15.7, 37.4, 43.4 | 5.8, 5.8, 5.8 | 1, 2, 2 |

  Equal stalls on all nodes caused no verdict in 3 min with any of them. None reaches 5 s, and the shortest hides the loss, because most of its blocks have no late sample. None was kept.
- **What stands in the way:** the confirmation leaves 2 s, or 20 samples. At a loss of 5% in each direction, 41% of such windows have at most one late sample, as after a single
  stall. At 1% it is 94%. A verdict in time needs more evidence than the heartbeats carry, such as the kernel's counts of retransmissions, which was not built.
- **Test:** `TestLeadersLeaveAStoreWithLossOrJitterInTime`, an expected failure.
