# Reads waited 700 ms on a leader that had handed over

- **Found by:** a model-run trace of `TestRollingRestartCausesNoClientError`, on real processes.
- **Symptom:** in 3 of 10 rolling restarts at 4,000 transfers/s, the slowest read took 722 to 771 ms. In the traced run, 14 calls waited on
  one store, which then named the range's new leader.
- **Cause:** a read's confirmation ended only with a quorum of answers or after 700 ms, even if its replica had stopped leading. By reading, the
  successor rejects it, and the third voter, which is restarting, does not answer.
- **Fix:** an overdue confirmation fails once its replica no longer serves that term. It can only turn a wait into a redirect.
- **Result:** the slowest read of four further runs took 139 to 184 ms.
- **Cost:** a pass over the overdue questions every 2 ms. Not measured.
- **Test:** `TestConfirmationEndsWithTheLeadership`.
