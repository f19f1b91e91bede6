# Two slow compressed messages blocked other TiKV clients

- **Found by:** a model-run test of [the budget of TiKV requests](unary-tikv-requests-exceed-memory.md), which caused it.
- **Symptom:** two slow compressed messages blocked a third client for 8 s.
- **Cause:** a compressed message reserved the maximum size.
- **Fix:** such messages share 64 MiB chunk by chunk.
- **Cost:** beyond that, they wait for each other, outside the queue.
- **Test:** `TestWaitingCompressedMessageDelaysNoSmallerOne`.
