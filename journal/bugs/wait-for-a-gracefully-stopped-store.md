# A restarted store waited for a peer that had stopped gracefully

- **Found by:** a model-run test of the core on real processes.
- **Symptom:** under load, one store got SIGKILL and another SIGTERM 0.1 s later. After the first had restarted, the range stayed unavailable.
- **Cause:** the final fence listed uncommitted entries against every peer. An unreached end made the answer of the fence's owner necessary, and the
  suspended replica refused the entries that would have reached it.
- **Fix:** the ends bind only the leader that sent them, and as vote floors: the replica follows and elects any log that is as recent.
- **Missed at first:** [a second restart](second-restart-waits-for-a-stopped-store.md).
- **Cost:** none. The range still waits if only the stopped store has those entries.
- **Test:** `TestCrashJustBeforeAGracefulStopNeedsNoOperator`.
