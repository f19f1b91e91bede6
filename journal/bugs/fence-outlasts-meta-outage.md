# Without meta, a store that was paused stayed excluded from its ranges (open for elections)

- **Found by:** a model-run tester, on real processes with signals.
- **Symptom:** store C of three is paused, meta loses its majority, and C resumes. If a second store then failed, the two running ones had no leader, and an open
  snapshot could not read. It read again 3 to 7 s after meta had a majority. No data is lost. If C resumes before meta fails, the read succeeds.
- **Cause:** the others fenced C during the pause. `saveRecord` in `internal/multiraft/fence.go` lifts a fence only after meta has stored the record without it,
  because a restarted node must be certain to see that. The leader stepped down, since C counted as unreachable.
- **Fix:** confirmations of a term write nothing, and have always passed fences. A leader now stays while it has a quorum of followers that it hears and that hear it, fenced or not. Its reads continue.
- **Cost:** a write to such a leader waits for its deadline or the lift, instead of a refusal. No commit starts without meta anyway.
- **Open:** the range has no leader if the store that fails is its leader, or fails before C resumes. A new leader needs C's vote and one replicated entry.
  - A lift without meta is unsafe. A store cannot tell a meta outage from a partition, so A and C could commit behind a fence that meta still lists. If A then fails and C returns on an image from its pause, C skips
    the wait for A, and elects B without the commit. That is one old disk of three.
  - **Attempt in code:** `saveRecord` lifted a fence at once while the store had no contact with meta. The expected failure then passed in 25 of 25 runs, but `TestNoCommitPassesAFenceThatMetaStillLists`, which
    plays the schedule above, lost an acknowledged commit in 5 of 5. The change was not kept, and that test stays as a guard.
  - Passing only votes and a new leader's entry is unsafe too, by reasoning. That entry commits the earlier ones, which reads then show, and C's old disk can vote twice in the term.
  - If B fails before C resumes, no lift can be safe while fences spare the wait. Only the disks of A and C could record it. With A down and C on an old image, B and meta then see what they would without the lift, and must serve.
  - A lift that all three stores sync would be safe, because B's disk then reveals it. It needs a new record, a feature gate, and a rule for each membership that the two stores share, old disks included. It would not help
    if B fails first. It was not built: it adds a restart rule for the sake of reads during three overlapping faults.
- **Test:** `TestOpenSnapshotReadsWithoutMetaAfterAPausedStoreHasResumed`, formerly an expected failure. `TestRangeElectsALeaderWithoutMetaAfterAPausedStoreHasResumed` is the expected failure for the rest, and
  checks the control and the remedy.
