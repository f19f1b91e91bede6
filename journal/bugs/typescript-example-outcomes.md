# The TypeScript example reported wrong outcomes

- **Found by:** a model-run test of the example.
- **Symptom:** `transferWithBatch` succeeded for an id that held a cancellation record or another transfer, threw for a paid
  transfer when the gateway restarted, and declined a transfer whose first attempt paid later.
- **Cause:** it took any `KEY_EXISTS` for a payment, retried by status code and omitted `canceled`, and wrote nothing before
  a decline. `transferHalf` also created money if the payer was the payee.
- **Fix:** the record holds the payer, payee and amount. After any failure, the example inserts a cancellation record and
  compares the key's value. Every error without a detail is retried, and an unknown outcome is an `UnknownOutcomeError`.
- **Cost:** a decline uses up its id, and a duplicate takes three calls.
- **Test:** `examples/typescript/check.sh` runs the assertions of the example, directly and through a proxy that cancels
  replies.
