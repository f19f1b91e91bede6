# A lost voter of five ended the wait for an intact one

- **Found by:** simulation seed 20227, one of about 500, and then in 3 of 60 repeats. Two stores exited because a leader lacked their committed entry.
- **Symptom:** a leader committed with two followers and was cut off. The first follower found its disk old and retired its id. The second had an old
  disk that nothing revealed, and elected a leader with the two voters that had never had the entry. Only two of five disks were faulty.
- **Cause:** a restarted store got no result for a peer that was already lost, and took such a voter for one that had joined later. It and the
  absent leader were then no majority. The [model](../restart-rules.md#the-model) assumed that a lost voter is awaited for ever, so it could not show this.
- **Relatives:** reading the code for other consequences of a loss found four. Each test failed in 10 of 10 runs before the fix.

  | Rule | Loss without it | Test |
  | --- | --- | --- |
  | A lost voter counts as unknown | The seed | `TestOldDiskWaitsForItsLeaderBesideALostFollower`, `TestOldDiskBesideALostStoreAmongFiveReplicasLosesNoCommit` |
  | The loss of a required peer makes the other voters required | The leader is lost, and a fence had made the third holder's response unnecessary | `TestOldDiskWaitsForAFencedHolderBesideItsLostLeader` |
  | The same after that peer has responded | Its floor went with it, and the queries of the holder had ended | `TestOldDiskWaitsForAFencedHolderIfTheSourceOfItsFloorIsLost` |
  | The loss outdates the earlier responses | The leader committed after the holder had responded | `TestLossOfTheLeaderOutdatesTheEarlierResponses` |
  | A lost voter's provisional response is void | A second old disk promised a term, and its loss made that promise count | `TestProvisionalResponseOfALostVoterProvesNothing` |

- **Two more:** a second model-run review found them by reading. In both, the old disk predates the change from three voters to five, so the store knew no
  large group of the lost leader. Each test lost the commit in every run before its rule.

  | Rule | Loss without it | Test |
  | --- | --- | --- |
  | After such a loss, a vote request with an unknown large membership makes the store query the candidate first | Every other voter had fenced the store, so it queried none | `TestOldDiskThatForgotItsLargeGroupWaitsBesideItsLostLeader` |
  | The loss also outdates the responses for a group that a later response names | The lagging holder had responded with three voters, before the commit | `TestLossOfTheLeaderOutdatesTheResponsesForAGroupThatIsNamedLater` |

- **Random schedules:** `TestRandomRollbacksBesideALostVoter` failed 38 of 600 seeds without these rules, and none of 4,000 with them. A variant with images
  from before a split or a membership change passed 1,500 seeds. Those had missed the last two losses.
  With all rules, such a variant passed 1,200 seeds in which each follower had fenced another with a probability of 2/3.
- **Three more:** the first was recorded here as a limit, because its declaration seemed to make three of five stores faulty. But a store that has
  returned with its disk is not faulty. A model-run second reading found the other two. In all, the old disk predates the five voters, and each test lost
  the commit without its rule. That reading also found a [loss without a vote](old-disk-follows-a-deposed-leader.md).

  | Rule | Loss without it | Test |
  | --- | --- | --- |
  | A lost peer that has returned is queried for its memberships, and stays unknown | It was the candidate, and got the vote without a query | `TestOldDiskThatForgotItsLargeGroupQueriesACandidateThatWasLost` |
  | The memberships in the response of a lost peer stay known | Only the leader had named the five voters. Its loss dropped them, and the vote request counted them as named | `TestOldDiskKeepsTheVotersThatOnlyItsLostLeaderHasNamed` |
  | The fence record lists the loss until the peer has returned and responded | The store had fenced the lost leader by its next restart, which therefore required nobody | `TestSecondRestartRemembersTheLossOfARequiredPeer` |

  The last rule needs a finalized cluster. It applies only to groups that the disk does not list as large, or each restart beside a lost store would wait for
  every fenced voter. Keeping the lost peer pending instead would have reported an incident at each start.
- **Limit:** if two of a commit's three holders are declared lost, the third's old disk loses it. No rule can prevent that without waiting for a lost store.
  It is reported as an incident. That had needed a lost store among the voters on the old disk. The voters in a response now count too, and the candidate of a group of three
  is queried for them as well (`TestLossBesideAnOldDiskThatForgotTheLostVotersIsRecorded`).
- **Cost:** if two of five stores stay down and a third has crashed, declaring one of the two lost no longer suffices. `perkv status` names the other.
  Groups of three are unaffected: there, the lost and the restarted store are a majority, which is reported as an incident.
- **What failed:** the first fix woke only the queries of a newly required peer that had never responded. One whose last response was inconclusive stayed paused, and
  suspended a replica for ever: seed 22285, in 3 of 12 repeats. Every query now resumes, and 36 repeats passed.
  `TestLossOfAVoterResumesTheQueriesOfAProvisionalPeer` fails in 10 of 10 runs with the first fix alone.
- **Rejected:** keeping the floor of a lost peer. No other log may ever reach it, and the replica would then never vote.
