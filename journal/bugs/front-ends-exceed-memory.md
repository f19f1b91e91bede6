# Reads and small requests took gigabytes in the front ends

- **Found by:** model-run tests of the gateway and the TiKV front end.
- **Symptoms:** one `ExecuteCalls` of 128 reads of three 4 MiB values took 5.7 GiB; 20 bodies of empty operations 6 GiB; one batch of 18 KB
  2 GiB; 48 TiKV iterators 3 GiB.
- **Causes:** only the encoded request was charged. Two bytes of it decode into a message of a hundred, and a batch copied one value for
  each operation.
- **Fix:** `coordinator.ReadBudget` drops a store's reply as it arrives if the process holds too many, and fails that call. The size of a
  decoded request is estimated from its schema, and charged first. A batch copies each value once.
- **Bugs of the first version:** charges for [abandoned reads](abandoned-reads-keep-their-charge.md),
  [dropped pages](dropped-pages-keep-their-charge.md) and [paused clients](paused-tikv-client-keeps-its-charge.md).
- **Rejected:** waiting for memory. A call does not know its size in advance, so calls that each hold a part would deadlock.
- **Cost:** large reads can get `OVERLOADED`. The gateway's HTTP server copies each request once more.
- **Unread replies:** grpc-go queues a unary reply and returns, so slow readers took the TiKV front end to 2.7 GiB. `grpcreply.Codec` keeps
  them charged until grpc-go frees them (`TestUnreadRepliesCountAgainstTheReadBudget`).
- **Missed at first:** [the sum of TiKV requests](unary-tikv-requests-exceed-memory.md).
- **Tests:** `TestGatewayStaysWithinMemoryLimit`, `TestTiKVFrontEndStaysWithinMemoryLimit`, `TestReadsReturnTheirMemory`.
