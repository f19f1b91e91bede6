# `settleTransfer` reported a paid transfer as unpaid

- **Found by:** a model-run test of the documented recipes.
- **Symptom:** the repeat of a paid transfer with a timeout of 0.5 ms returned `false, nil` in 95 of 100 calls.
- **Cause:** the recipe resolved the token of its own attempt, which says nothing about an earlier attempt with the same id.
  The same held for every definite error.
- **Fix:** it reports "not paid" only after the payer's ledger key holds a cancellation record or another transfer's entry.
  Otherwise the outcome is unknown.
- **Cost:** a decline takes a second batch and uses up its id. The unknown outcome has no token: the caller repeats the call.
- **Tests:** `TestRepeatOfPaidTransferIsNeverReportedUnpaid`, `TestPaymentRecipesAgreeWithLedgersUnderFaults`,
  `TestDocumentedRecipesAreTheTestedCode`.
