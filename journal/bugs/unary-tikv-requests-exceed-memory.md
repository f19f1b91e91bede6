# Concurrent requests took gigabytes in the TiKV front end

- **Found by:** a model's review of [the front ends' bounds](front-ends-exceed-memory.md); a test on real processes then reproduced it.
- **Symptom:** 48 prewrites of 3 MB of empty mutations took the front end to 5,801 MiB, and 24 on as many streams to 3,438 MiB.
- **Cause:** each request and each stream was bounded, but not their sum. The generated handlers decode a request before any interceptor runs.
- **Fix:** the store's unary methods read from grpc-go's transport, and charge the message, its decompression and its decoding to a budget
  of 384 MiB before each allocation. Requests of up to 16 KiB are exempt. `BatchCommands` streams charge likewise, but wait for a budget of
  their own. The first 4 MiB of each stream are exempt, so a client with small requests never waits for another.
- **A flaky first test:** on a busy machine, a small transaction beside those requests outlasted its TTL in 2 of 20 runs. The front end now
  estimates large requests one at a time, and the test encodes its request once.
- **Regression:** [slow compressed messages blocked others](compressed-tikv-messages-block-others.md).
- **Missed at first:** [requests to the PD and etcd services](pd-requests-exceed-memory.md).
- **Cost:** a large unary request can get `ResourceExhausted`. Large writes of different clients wait for each other, also for those
  to an unavailable range, until these reach `--timeout`.
- **Test:** `TestTiKVFrontEndStaysWithinMemoryLimit`.
