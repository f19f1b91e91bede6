# A revert undid part of a transaction

- **Found by:** a model-run review of the manual, which stated it as a limit.
- **Symptom:** if a transfer's payer was written after the window, or lay outside the span, only the payee was restored. The sum of the balances changed, with exit code 0.
  An interruption could also separate the two keys, which were in different transactions of the revert.
- **Cause:** the command decided each key by itself.
- **Fix:** it [groups the window's transactions](../revert.md#whole-transactions), and reverts a group in one transaction or leaves it, with exit code 1. `--allow-partial` is the former behaviour.
- **Cost:** about twice the time, a read of the window outside the span, and fewer restored keys: beside a live wallet mix, hot wallets connect most transfers to a later write.
- **Test:** `TestRevertUndoesEachGroupWholeOrNotAtAll`, `TestRevertKeepsTheSumBesideTransfersAndInterruptions`, `TestRevertLeavesAGroupThatExceedsOneTransaction`. `TestRevertContinuesAfterAGroupThatExceedsTheLocksOfAStore` covers a tester's find in the first version. The simulation's checker
  rejects a partial revert.
