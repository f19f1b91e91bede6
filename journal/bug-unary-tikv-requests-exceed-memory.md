# Concurrent unary requests took gigabytes in the TiKV front end

- **Found by:** a model's review of [the front ends' bounds](bug-front-ends-exceed-memory.md); a test on real processes then reproduced it.
- **Symptom:** 48 prewrites of 3 MB of empty mutations took the front end to 5,801 MiB.
- **Cause:** each request was bounded, but not their sum. The generated handlers decode a request before any interceptor runs.
- **Fix:** the store's unary methods read from grpc-go's transport, and charge the message, its decompression and its decoding to a budget
  of 384 MiB before each allocation. Requests of up to 16 KiB are exempt.
- **Not changed:** each `BatchCommands` stream has its own bound. Requests to the PD and etcd services, which carry no rows, are bounded only singly.
- **Cost:** a large unary request can get `ResourceExhausted`.
- **Test:** `TestTiKVFrontEndStaysWithinMemoryLimit`.
