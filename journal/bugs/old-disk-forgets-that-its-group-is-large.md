# An old disk forgets that its group has five voters

- **Found by:** a model-run review of [one lost commit](../independent-check.md#one-lost-commit), in virtual time.
  `TestTwoOldDisksWaitForTheHolderDuringTheReplayOfASplit` reproduces that loss in 10 of 10 runs without its fix, and in none with it.
- **Symptom:** two old disks of five lose a commit whose third holder is absent, if one image precedes the split that created the range, has no
  checkpoint of it, or precedes the change from three voters to five.
- **Cause:** only a voter that knew its group as large reported an unfinished comparison. Any other response counted as conclusive.
- **Fix:** three rules, none of which changes a message format. Each test failed in 10 of 10 runs before them.

  | Rule | Tests |
  | --- | --- |
  | In a large group, a promise counts only if the next response has a large membership | `TestTwoOldDisksWaitForTheHolderIfOneHasLostTheSplit`, `…IfOneHasLostItsCheckpoints`, `…IfAnImageHasThreeVoters` |
  | A node reports its comparison and floors for the large groups that only its peers name | `TestOldDiskWaitsForTheHolderIfItsRolledBackLeaderHasLostTheSplit`, `…HasThreeVoters` |
  | A required peer that is recovering or awaits a voter is unknown in each large group that it does not describe | `TestOldDiskWaitsForTheHolderIfItAndItsRolledBackLeaderHaveThreeVoters` |

- **Measured:** a variant of `TestRandomRollbacks` that also draws images from before a split and before the change to five voters failed 9 of 100 seeds
  before, and 1 of 400 after. That seed needed a fourth rule.
- **The fourth rule:** the old disks were the leader's and a follower's, and the leader's had no large group. The holder had fenced the follower before the
  commit, and was absent. The leader responded to the follower before any peer had told it of the five voters. A response now has `is_awaiting_peer`,
  and its sender is unknown in each large group that it does not describe. The flag alone suspends nothing, so groups of three are unaffected. It depends
  only on a missing response, never on another peer's flag, so two nodes cannot wait for each other through it.
- **Test:** `TestOldDiskWaitsForTheHolderIfNoPeerInformsItsRolledBackLeader` failed 10 of 10 runs without that rule, whether or not the follower's image had five voters.
- **What failed:** 3 of 1,087 simulation seeds (205, 214 and 354) then waited for ever with every store running. The query loop of a peer had ended while its last
  response said that it was recovering or awaiting a peer. Voters that another peer reported later made that stale flag suspend a replica. Clearing
  both flags at the end of the loop ended the wait (6 of 90 repeats failed before, 0 of 216 after), but lost a commit in 20 of 20 runs of the last test below.
- **Random schedules:** `TestRandomRollbacksToOutdatedImages` draws such images, fences and dropped position queries, and requires recovery once every
  node runs. Without the four rules, 15 of 200 seeds failed. With them, 5,200 seeds lost no commit. Without the fourth alone, 1,000 seeds passed, so only
  its scripted test covers it.
- **The fix for that wait:** in one of those 5,200 seeds (3581, in 97 of 240 repeats), a voter stayed suspended although every node ran. Its only required
  peer had responded during its recovery, which ended the queries. A later response named the five voters, and made the first one inconclusive. The
  comparison with such a peer now stays open, and that later response repeats the query. `TestOldDiskRepeatsAQueryWhoseResponseBecomesInconclusive`
  failed 10 of 10 runs without this. With it, all 5,200 seeds pass, and seed 3581 passes 100 of 100 runs.
- **Four more rules:** a second model-run review found two further lost commits by reading. The [model](../restart-rules.md#the-model) then got old
  memberships, reproduced both, and found two more at once. Each test failed in 10 of 10 runs before its rule. Random schedules had missed them, because they
  dropped queries only by sender, and never fenced the leader. They now do both, and 3,000 seeds pass.

  | Rule | Loss without it | Test |
  | --- | --- | --- |
  | A fence carries a large membership | Every running voter had fenced the old leader, so no response told it that a follower relied on its floor | `TestOldDiskTakesTheFencedFloorOfALeaderThatHasThreeVoters` |
  | A vote request carries the number of voters | No response named the voters to the follower, which took the leader's inconclusive response for final | `TestOldDiskRejectsACandidateOfFiveVotersThatNoResponseHasNamed` |
  | An inconclusive first response outdates the earlier ones | The leader committed after them, and its old disk reported no comparison | `TestResponseOfALeaderThatHasThreeVotersOutdatesTheEarlierOnes` |
  | A node reports the highest term of its responses, even without a replica | It had been elected with the requester's forgotten vote. Only the model shows the loss. | `TestOldDiskWithoutAReplicaReportsTheTermOfItsResponses` |
