# A refused request in a private encoding leaves its transaction open

- **Status:** the transaction still stays open, but it can no longer commit: see [the mutation count](../gateway-mutation-count.md). The rest of this entry predates that.
- **Found by:** a model-run test of [the fix for compressed requests](compressed-request-leaves-transaction-open.md).
- **Symptom:** the gateway refuses a `BufferMutations` whose encoding it does not know. A caller that ignores the error can commit the other mutations.
- **Cause:** only the body names the transaction, and the gateway cannot decode it.
- **Failed attempts:**
  - Ending every open transaction. One misconfigured caller then aborted those of all others.
  - Ending the transactions that the request's connection has used, built for the HTTP server. A request on a new connection, as from curl or a pool,
    still left its transaction open. Unrelated transactions on a shared connection, as behind a proxy, were aborted, which failed
    `TestUnreadableRequestKeepsOtherTransactionsOpen`.
- **Why no narrow fix exists:** let two transactions be open behind one proxy, and let an undecodable request arrive on a new connection. The gateway
  sees the same address, certificate and headers whichever of them it belongs to, and the body tells it nothing. It must therefore end both or neither.
  The caller of a request that is lost before the gateway can commit a part in the same way.
- **Rejected without a run:** selecting the transactions whose calls listed the encoding in `Accept-Encoding`, which a sender need not do. A required count of mutations in
  `CommitTransaction` would close both cases, but would refuse every commit of every existing caller.
- **Cost:** none, since nothing changed. The error has no `ErrorDetail`, for which docs/gateway.md prescribes a rollback.
- **Test:** `TestRequestInAPrivateEncodingRollsBackItsTransaction`, an expected failure, on the same and on a new connection.
