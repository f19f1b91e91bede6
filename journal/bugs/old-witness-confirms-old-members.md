# One old witness confirmed the old disks of two meta members

- **Found by:** the [restart search](../restart-search.md), in 2 of 550 `meta-rollback` seeds of its last run. 469ac2b4 has it too.
- **Symptom:** three of five members and two of three witnesses saved a hold. Two of those members and one of those witnesses returned on old disks, while the other holders were absent.
  Meta elected a leader that served without the hold.
- **Cause:** a plain read quorum confirmed a member's disk, so the two old members took each other's log ends as final. The rule that replaces an absent member allows for old witnesses, and this one did not.
- **Fix:** the confirmation needs that stricter proof too. The first fix exempted clusters with zones, because three tests of zone outages failed with it. That left the loss, inside the fault model.
  While a member is down, the witnesses of five or six members now leave a failed zone, as those of three do. A second zone can then still restart beside the lost one.
- **Two promises had to yield.** Meta must serve without any one zone, so zones A and B can acknowledge a hold while C is cut off. Let B then fail, and A return on images from before the hold.
  Every disk and message that A and C have is the same as if nobody had acknowledged anything. So if A and C serve after a power loss without B, or after A has returned just as B fails, they also serve without the hold.
  More witnesses do not help, because A and B must remain a write quorum. Nor does a record on C that it was cut off: only a timeout could make C write it, and C may be paused.
  The fault model covers old disks in one zone, and lets faults cost availability, so meta now waits.
- **A second search for a rule that keeps both** found none, by reasoning. A record by B and C that A is out, like a fence, would let them trust each other. But if A and B may serve once C fails just before A returns,
  they cannot wait for C to lift that record, and C may only have been cut off. Naming one of the two as part of every write quorum breaks that symmetry, and is safe. It serves in one order of the two faults, waits in the other,
  and must be chosen while the third zone is already out, so it restores neither replaced test.
- **Test:** `TestOldWitnessConfirmsNoOldDisksOfTwoMembers`, `TestOldWitnessWithAZoneConfirmsNoOldDisksOfTwoMembers`. `TestZoneOnOldDisksDoesNotReplaceTwoAbsentMembers` runs both histories of that proof, and fails in both without the fix.
- **Cost:** five or more members that restart together with the stores, beside an absent member, wait for the witnesses that may replace that member. With up to 8 stores, that is all of them. After a power loss without one zone, and
  if a zone fails just before another returns, they wait as three members do: until that zone returns, or `perkv node declare-lost` names its members and, in the second case, its stores.
  In the first case the ranges already needed that command. In the second they could have served. `TestSixMembersRecoverFromPowerLossOnceTheAbsentZoneIsDeclaredLost` and
  `TestSixMembersOutliveOverlappingZoneOutagesOnceOneIsDeclaredLost` replace the two tests that required the unsafe start.
