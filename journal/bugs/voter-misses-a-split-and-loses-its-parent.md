# Voters that missed a split and left the left range blocked the right range after a restart

- **Found by:** the restart search, in 3 of 24 runs of `test/restartsearch -kinds range-former-voters -first-seed 1`. Commit d5e6506f has the bug too.
- **Symptom:** two of five voters miss a split, and the left range moves its replicas off them. The three holders of the right range then crash, and one is lost.
  The right range stayed without a leader, although four of its voters ran and were connected. Neither `perkv node declare-lost` nor a restart helped.
- **Cause:** beside a lost voter, a restarted replica needs promises, and a voter without a replica could give none. It was exempt, except in a range that the restarted store had got from a split
  since its start, because the voter was expected to apply that split too. The holders replayed the split, and the two voters never would.
- **Wrong guess:** that a voter without a replica does not vote. It does, with an uninitialized replica that the vote request creates.
- **Fix:** a request for a promise creates that replica too, and [the exemptions are deleted](lost-leader-sends-a-snapshot.md).
- **Rejected:** keeping a voter in the left range until it has applied the split, which would delay the repair of a dead store.
- **Test:** `TestRightRangeElectsALeaderWithVotersRemovedFromTheLeftRange` hung in 30 of 30 runs before the fix. Its spare stores are in maintenance, because meta's own moves otherwise race with those of the test.
  The search no longer tolerates this hang.
- **Cost:** see the fix.
