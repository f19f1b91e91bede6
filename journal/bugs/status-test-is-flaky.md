# The status test of dead stores failed by chance

- **Found by:** repeated runs of `TestDeadStoresLeadNothingAndGetNoRefusedAdvice`.
- **Symptom:** its setup waited in vain for a hot range.
- **Cause:** stores sample load at random, so no fixed number of writes is sure to show.
- **Fix:** the setup writes until the status lists a hot range. The assertions are unchanged.
- **Cost:** none.
