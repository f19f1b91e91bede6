# Empty starts of one meta member took the quorum

- **Found:** by a model-run test on real processes.
- **Symptom:** one member started on an empty directory three times in quick succession. The other two never failed, yet meta had
  no leader, for good.
- **Cause:** the leader paired a joining member with the last replaced id. If that id was only a learner, the change removed it and
  promoted the new member without a swap. The group then had four voters, two of them at one address, and the next start took the second.
- **Fix:** replaced learners are removed in steps of their own. A joining member swaps with the replaced voter at its address, or else with
  any replaced voter. Placement pairs an addition only with a range's voters, so ranges did not have this bug.
- **Cost:** none.
- **Test:** `TestRepeatedEmptyStartsOfOneMemberKeepTheQuorum`.
