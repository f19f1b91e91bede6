# Open: without meta, a store that was paused stays excluded from its ranges

- **Found by:** a model-run tester, on real processes with signals.
- **Symptom:** store C of three is paused, meta loses its majority, and C resumes. If a second store then fails, the two running ones elect no leader, and an open
  snapshot cannot read. It reads again 3 to 7 s after meta has a majority. No data is lost. If C resumes before meta fails, the read succeeds.
- **Cause:** the leader fenced C during the pause. `saveRecord` in `internal/multiraft/fence.go` lifts a fence only after meta has stored the record without it,
  because a restarted node must be certain to see that.
- **Fix:** none yet. An untested idea is to let fenced peers exchange heartbeats and attestations of the existing term, which write nothing. That would keep the
  leader and its reads, but allow no election.
- **Test:** `TestOpenSnapshotReadsWithoutMetaAfterAPausedStoreHasResumed` is an expected failure, and checks the control and the remedy.
