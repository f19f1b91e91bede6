# A `BufferMutations` that was refused for its `Origin` header left its transaction open

- **Found by:** a model-run test of the gateway.
- **Symptom:** the earlier mutations could then commit alone.
- **Cause:** every refusal for permission skipped [the search for transaction ids](refused-mutations-leave-transaction-open.md).
- **Fix:** only an insufficient role skips it, because a `readonly` caller must not end transactions. A request with that header ends only
  those whose ids it contains uncompressed, and a web page cannot guess one.
- **Cost:** such a refusal waits for the whole body.
- **Test:** `TestRequestWithOriginRollsBackOnlyItsTransaction`.
