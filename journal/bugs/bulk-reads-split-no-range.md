# A range that was busy with large reads did not split

- **Found by:** a model-run tester.
- **Symptom:** under `GetValues` calls of hundreds of keys on one small range, its leader did 91% of the work.
- **Cause:** a call of over 256 keys is a bulk read, and those counted as no load, so that a passing export moves no leader.
- **Fix:** bulk reads of normal priority count once they have reached a range in two successive intervals of 0.5 s. The size of their values is also sampled at a random key, and no longer at the first.
- **Cost:** a job of normal priority that reads one range for over a second can now move a leader. Reads of low priority, such as the benchmark's report, still count for nothing.
- **Tests:** `TestSustainedBulkReadsSplitARange`, which fails without the fix, and `TestBulkGetsCountOnlyWhileTheyAreSustained`.
