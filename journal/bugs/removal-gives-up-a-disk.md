# `node remove` gave up the disk of an unreachable store

- **Found by:** a model-run tester, on real processes.
- **Symptom:** a leader of three replicas committed with one follower and was paused. The follower restarted on an old disk, and waited. `node remove` of the paused
  store ended that wait, and the range served the previous value. With five replicas it happened while the removed leader still ran, and without an incident.
- **Cause:** the removal of a down store implied `declare-lost`, so that a waiting range could drain it. `status` advises `node remove` for any down store, and nothing warned.
- **Fix:** a removal only drains. It finishes once every range has a confirmed leader without that store, so until then the store keeps its directory, responds if it
  returns, and can be declared lost. A store that an earlier removal gave up stays lost.
- **Before the finalization,** members of the previous release apply the old command, and all must reach the same state. The leader therefore precedes it
  with [a tick that does not list the store as down](unfinalized-removal-is-forgotten.md).
- **Relatives,** found by reading:

  | Rule | Loss without it | Test |
  | --- | --- | --- |
  | Voters that include a removed store are outdated, and suspend a replica while any peer is awaited | A removed voter counted as one that had joined later. An old disk and a lagging voter elected a leader among former voters | `TestOldDiskThatListsARemovedStoreWaitsForTheCurrentVoters` |
  | Among five voters, a needed voter that is declared lost is replaced by promises | It still led, and completed a quorum with the lost acknowledgement | `TestRemovedOrLostLeaderCountsNoLostAcknowledgement/lost` |
  | That voter stays pending until the promises are there | A second restart had fenced it, and needed none | `TestSecondRestartBesideALostVoterStillNeedsPromises` |

- **Two more,** which a model-run review of those fixes showed on real processes:

  | Rule | Loss without it | Test |
  | --- | --- | --- |
  | While any peer is awaited, a lost voter that was needed counts like an awaited one | Among three replicas, the lost store was a former voter, and the awaited one had replaced it | `TestOldDiskThatListsALostFormerVoterWaitsForTheCurrentVoters` |
  | A split that may precede the restart needs the promises beside a lost voter too | The old disk lacked the split, so its new replica counted as one that had joined later | `TestCommitOfALostLeaderSurvivesInAForgottenSplit` |

- **Since then,** [recorded voters](../recorded-voters.md) have replaced the first rule of each table in a finalized cluster. `TestOldDiskThatListsAnAbsentFormerVoterWaitsForTheCurrentVoters` runs both schedules.
- **Test:** `TestRemovalOfTheOnlyHolderOfACommitKeepsItsDisk`, `TestAwaitedStoreCanBeDeclaredLostDuringItsRemoval`, `TestRemovalOfAReplacedStoreKeepsTheWaitForIt`. Each test here fails without its rule.
- **Cost:** a range that waits for a dead store now needs `declare-lost` as well. See [the longer waits](../changing-voters-and-restarts.md#what-waits-longer).
