# A refused, compressed `BufferMutations` left its transaction open

- **Found by:** a model-run test of [the earlier fix](bug-refused-mutations-leave-transaction-open.md), which then only documented it.
- **Symptom:** a caller that compresses its larger requests buffered a debit, had its credit refused, and could commit the debit alone.
  The size was irrelevant: the gateway refuses every compressed request.
- **Cause:** the search for transaction ids saw only compressed bytes, and grpc-go refused the encoding before any interceptor ran.
- **Fix:** gzip is decompressed for that search, in constant memory, and still refused. Any other encoding, or invalid gzip, may name
  any transaction, so the gateway ends all open ones before it replies. That needs the `client` role.
- **Missed at first:** a model-run test of the fix showed that `GZIP`, or a label on a plain body, also ended all, and that gzip with an `Origin`
  header ended none. Over HTTP, the content now decides (`TestReadableRequestWithAnEncodingRollsBackOnlyItsTransaction`). A compressed body
  without any label names no transaction.
- **Rejected:** ending only the transactions of the caller's connection or host. Connection pools and proxies spread one transaction over several.
- **Cost:** a caller that keeps sending Brotli or deflate aborts the other callers' open transactions; a warning names the encoding.
  Batches and running commits are unaffected. grpc-go calls a statistics handler for each request.
- **Test:** `TestCompressedRequestRollsBackItsTransaction`.
