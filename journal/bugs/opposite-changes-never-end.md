# Opposite membership changes never ended

- **Found by:** 2 of 100 runs of `TestRemovalWaitsForAnEarlierMoveToTheStore`. It was not tried on real processes.
- **Symptom:** a drain never finished, and the range committed 400 membership changes a second.
- **Cause:** a move promoted the replica that the drain had just demoted, and the reverse. A call ends only with its connection, so
  the callers' timeouts did not stop the cycle.
- **Fix:** a call fails if a replica that it has promoted is a learner again.
- **Cost:** the caller of the losing move gets an error, and may repeat it.
- **Test:** `TestOppositeChangesEnd`.
