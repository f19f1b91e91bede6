# A `BufferMutations` that timed out during its upload left its transaction open

- **Found by:** a model-run test of the fix for [refused mutations](refused-mutations-leave-transaction-open.md).
- **Symptom:** the call failed, and `CommitTransaction` could then commit the earlier mutations alone.
- **Cause:** Connect skips the handler of a request whose timeout ends before its body has arrived.
- **Fix:** every failed call ends the transactions that its body names.
- **Cost:** none beyond the first fix.
- **Test:** `TestRequestThatTimesOutInTransferRollsBackItsTransaction`.
