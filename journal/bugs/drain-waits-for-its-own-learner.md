# An interrupted drain paused for 30 s or more

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** after a restart of all nodes, a drain paused for 30 s, plus 1 s for each MiB of a range.
- **Cause:** the planner took the learner of its own interrupted move for that of a `range move`, and waited for `learnerTimeout`.
- **Fix:** a drain does not wait, and prefers the learner as its target.
- **Cost:** a drain can overtake a `range move` of the same range, which then fails with an error.
- **Tests:** `TestDrainContinuesAtOnceAfterARestartOfAllNodes`.
