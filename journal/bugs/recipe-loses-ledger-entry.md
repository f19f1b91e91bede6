# `executeTransfer` lost ledger entries

- **Found by:** a model-run test of the documented recipes.
- **Symptom:** two payers used the id "1" for one payee. Both succeeded, and one credit entry remained.
- **Cause:** the credit was set at `ledger/PAYEE/ID`, which also overwrote the payee's own debit with that id. The payer
  `a/b` with the id `c` could also take the debit of `a` with `b/c` for its own.
- **Fix:** the credit is inserted at `ledger/PAYEE/ID/PAYER`, so no entry is ever replaced. A debit whose key is ambiguous
  names its payer. Where an older credit may have overwritten a debit, `settleTransfer` reports an unknown outcome.
- **Rejected:** escaping the parts of each key. It moves the debit of an id such as `order 7`, so the repeat of a transfer
  that the former recipe had paid would pay again.
- **Cost:** programs that look a credit up by its exact key must add the payer. Older debits with `/` in the payer or id stay
  ambiguous.
- **Tests:** `TestEachTransferHasItsOwnLedgerEntries`, `TestRecipesReadLedgerWhoseCreditKeysLackThePayer`.
