# The TiKV recipe reported a committed transaction as rolled back

- **Found by:** a model-run test of docs/tikv.md.
- **Symptom:** a transaction inserted and deleted `s/a`, set `s/b` and committed. Its status at `s/a` had the commit
  timestamp 0.
- **Cause:** the recipe guessed that the lowest written key is the primary. client-go skips a key that was inserted and
  deleted again.
- **Fix:** the recipe takes the primary from the prewrite request, and the fault test of the front end runs the documented
  code.
- **Cost:** applications add an interceptor to each transaction.
- **Test:** `TestOutcomeIsResolvedIfLowestWrittenKeyIsNotPrimary`.
