# Voters that miss a split and leave the left range block the right range after a restart (open)

- **Found by:** the restart search, in 3 of 24 runs of `test/restartsearch -kinds range-former-voters -first-seed 1`. Commit d5e6506f has the bug too.
- **Symptom:** two of five voters miss a split, and the left range moves its replicas off them. The three holders of the right range then crash, and one is lost.
  The right range stays without a leader, although four of its voters run and are connected.
- **Cause:** the two voters never apply the split, and only a leader of the right range can send them a snapshot. The rest is by reading, and was not traced: beside a lost voter,
  a restarted replica of a large group needs answers and promises from the other voters (`lacksAnswers`, `lacksPromises`), and the exemptions for a voter without a replica miss this case.
- **Wrong guess:** that a voter without a replica does not vote. It does: the range elects a leader if the two surviving holders do not restart, and so does a range of three voters
  with one such voter and one crash. It also elects one if the left range keeps the two voters, which then apply the split. Each variant ran once or a few times.
- **What ends it:** the return of the lost store with its disk. Or stop the two stores that missed the split, and name them and the lost one in `perkv recover plan`; in one run, that kept the last
  write. With the lost store alone, the plan is rejected because every range has a majority. Neither `perkv node declare-lost` nor a restart of every running store helps.
- **What a fix needs:** first, the condition that suspends the holders. Then either a voter that has no data of the range can give what they wait for, or it gets its snapshot without a leader.
  It must stay safe if a restarted holder has an old disk. Keeping a voter in the left range until it has applied the split would delay the repair of a dead store.
- **Test:** `TestRightRangeElectsALeaderWithVotersRemovedFromTheLeftRange`, an expected failure. It hung at the first attempt in 30 of 30 runs, and in 3 of 3 on d5e6506f.
  Its spare stores are in maintenance, because meta's own moves otherwise race with those of the test.
