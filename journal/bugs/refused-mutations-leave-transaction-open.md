# A refused `BufferMutations` left its transaction open, and a part of it could commit

- **Found by:** a model-run review of the gateway; a test then reproduced it.
- **Symptom:** after a request above 8 MiB was refused, `CommitTransaction` committed the earlier mutations alone. The same
  held for malformed JSON, 129 calls in `ExecuteCalls`, and a call that timed out behind a read of its transaction.
- **Cause:** these refusals precede the handler that rolls back, and most precede the decoding of `transaction_id`.
- **Fix:** ids start with a random prefix of their gateway. The body of a request that changes a transaction is searched for
  open ids as it is read, and is read to its end after a refusal, in constant memory. Those transactions are aborted before
  the reply. grpc-go discards an oversized message unread, so these four methods read from its transport stream.
- **Missed at first:** [a timeout during the upload](upload-timeout-leaves-transaction-open.md), and
  [a compressed request](compressed-request-leaves-transaction-open.md).
- **Cost:** ids have 34 characters instead of 26. A refusal waits for the whole body. A refused `ExecuteCalls` also ends the
  transactions that it only reads. The effect on throughput was not measured.
- **Tests:** `TestOversizedRequestRollsBackItsTransaction`, `TestMalformedOrBlockedRequestRollsBackItsTransaction`.
