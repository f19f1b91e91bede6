# A refused, compressed `BufferMutations` left its transaction open

- **Found by:** a model-run test of [the earlier fix](refused-mutations-leave-transaction-open.md), which then only documented it.
- **Symptom:** a caller that compresses its larger requests buffered a debit, had its credit refused, and could commit the debit alone.
  The size was irrelevant: the gateway refuses every compressed request.
- **Cause:** the search for transaction ids saw only compressed bytes, and grpc-go refused the encoding before any interceptor ran.
- **Fix:** the request is decompressed for that search, in bounded memory, and still refused. This covers gzip, deflate, Brotli, Zstandard, LZ4
  and Snappy. The magic number decides before the label, and the undecoded bytes are searched too.
- **Failed attempt:** decoding only gzip, and ending every open transaction after any other encoding or invalid gzip. One caller with
  deflate then aborted the transactions of all others.
- **A regression:** [large Zstandard windows](zstd-window-leaves-transaction-open.md).
- **Rejected:** ending the transactions of the caller's connection or host. Connection pools and proxies spread one transaction over several,
  and put several callers on one.
- **Other refusals without an id:** [a private encoding](private-encoding-leaves-transaction-open.md), a compressed body without a label, headers above 64 KiB, an unknown path and an upload that
  ends before its id. The gateway cannot tell these from a request that never arrived. They end nothing and their errors have no `ErrorDetail`,
  for which docs/gateway.md prescribes a rollback.
- **Cost:** two more modules, for Brotli and LZ4. Eight decoders with windows of up to 16 MiB run at a time, on at most 256 MiB of content each.
  Requests without compression no longer pass a statistics handler. Not measured.
- **Tests:** `TestCompressedRequestRollsBackItsTransaction`, `TestCompressedRequestIsSearchedAfterDecompression`,
  `TestReadableRequestWithAnEncodingRollsBackOnlyItsTransaction`, `TestUnreadableRequestKeepsOtherTransactionsOpen`.
- **Replaced** by [the mutation count](../gateway-mutation-count.md), which names the new tests. The decompressors are gone.
