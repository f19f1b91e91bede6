# A node ignored `GOMEMLIMIT` and `memory.high`

- **Found by:** a model-run reading of the command line.
- **Symptom:** a node sized its caches above either limit, and overwrote the first.
- **Cause:** only `--memory-limit`, the machine's memory and the cgroup's `memory.max` were read.
- **Fix:** the lowest limit applies.
- **Cost:** none.
- **Tests:** `TestNodeObeysGOMEMLIMIT`, `TestCgroupLimitIsTheLowestOfTheHierarchy`.
