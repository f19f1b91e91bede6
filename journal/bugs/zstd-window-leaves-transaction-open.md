# A refused Zstandard request with a large window left its transaction open

- **Found by:** a model-run test of [the search in compressed requests](compressed-request-leaves-transaction-open.md).
- **Symptom:** a request that `zstd --long` had compressed was refused, and its transaction stayed open.
- **Cause:** its header declares a window of 128 MiB, which the decoder refused. The search therefore found no transaction id.
- **Fix:** the header is replaced by one with a window of 16 MiB (e000fed).
- **Cost:** only the first 16 MiB of such a request are certain to be readable.
- **Test:** `TestZstandardRequestWithALargeWindowRollsBackItsTransaction`.
- **Replaced** by [the mutation count](../gateway-mutation-count.md), which names the new tests.
