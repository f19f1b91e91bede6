# A restore that was killed during its verification resolved its time again

- **Found by:** a model-run tester who reviewed the earlier fixes, on real processes.
- **Symptom:** the repetition of `--at "6s ago"` exited 0 with the faulty write.
- **Cause:** the marker, which records the task, follows the verification.
- **Fix:** a hold in the new cluster records the time first. An earlier marker was rejected: a corrupt backup must change no row, and a marker binds the cluster to one source.
- **Test:** `TestRestoreThatIsInterruptedDuringItsVerificationKeepsItsTime`.
- **Cost:** another time needs `--change-target` for 24 hours. A run that is killed before it has planned, in its first seconds, records nothing.
