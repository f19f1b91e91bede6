# A restarted meta member did not know the members that had just joined

- **Found:** by a model-run test on real processes.
- **Symptom:** after a restart soon after a membership change, the member could not reach its new peers. It waited for the stores
  instead, or exited if another cluster had taken the addresses of its outdated `--join`.
- **Cause:** it took the addresses from its state file, which is up to 30 s old, and applies its log only after the comparison of its disk.
- **Fix:** addresses come from the newest state: the end of its own log, or of a peer's.
- **Cost:** none.
- **Test:** `TestRestartedMemberFindsPeersThatOnlyItsLogLists`.
