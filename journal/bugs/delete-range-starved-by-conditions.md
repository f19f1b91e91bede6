# Conditions on a key of its span starved `DeleteRange`

- **Found by:** a model-run test on processes. Beside 32 callers whose batches had `RequireKey` on four of 20,000 rows, the deletion ended only after they did.
- **Cause:** a condition or `LockKey` commits a record without a version. The key must still be deleted, but that record aborts every transaction that
  overlaps it. The deletion shrank its transactions only after a newer version, and never joined a key's queue.
- **Fix:** any conflict, or an abort by a writer of higher priority, halves the transaction. One of a single key then reserves it, and runs at normal priority. Deleting the contended key
  out of order would take fewer attempts, but after an error the deleted rows would not be a prefix.
- **Test:** `TestDeleteRangeFinishesBesideSteadyConditionsOnItsKeys` (5 of 5 runs fail without the fix), and
  `TestDeleteRangeFinishesIfConditionsAbortItsTransactions` (3 of 3 if only conflicts count).
