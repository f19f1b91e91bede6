# An overloaded gateway refused commits and kept their transactions

- **Found by:** a model-run load test with 12,000 callers ([gateway.md](../gateway.md)).
- **Symptom:** the transactions of refused commits filled the table of 10,000, and the gateway refused new ones for a minute.
  The .proto file promises that a commit ends its transaction whatever the result.
- **Cause:** admission refused a request before it had read `transaction_id`.
- **Fix:** the same as for [oversized requests](refused-mutations-leave-transaction-open.md).
- **Cost:** after `OVERLOADED`, a repeat of the same commit gets `TRANSACTION_NOT_FOUND`: the caller begins a new
  transaction.
- **Test:** `TestOverloadRefusalRollsBackItsTransaction`.
