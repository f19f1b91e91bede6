# A voter that missed a split blocks the election of five running voters (open)

- **Found by:** the [restart search](../restart-search.md), seed 419 of `range-outage`, in 3 of 6 runs.
- **Symptom:** voter L of five misses a split, and X is a voter of the left range only. All stores crash, and all but X restart. The right range has no leader until X returns or is declared lost.
- **Cause:** L awaits X, and has no replica of the right range, so [it counts as unknown](old-disk-forgets-that-its-group-is-large.md) there. With the local replica and one provisional voter, that
  is a majority. The four others are all suspended, and so provisional for each other. L gets no replica without a leader.
- **Not fixed:** L's response does not say whether it awaits a voter of the newest membership, or only an unrelated store. Adding that relaxes a safety rule, and was not tried. Nothing is lost.
- **Test:** `TestRunningVotersElectALeaderAlthoughOneHasMissedTheSplit`, an expected failure. It needs L to lag without a fence: two versions in which L was down passed.
