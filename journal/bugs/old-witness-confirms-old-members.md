# One old witness confirmed the old disks of two meta members (open with zones)

- **Found by:** the [restart search](../restart-search.md), in 2 of 550 `meta-rollback` seeds of its last run. 469ac2b4 has it too.
- **Symptom:** three of five members and two of three witnesses saved a hold. Two of those members and one of those witnesses returned on old disks, while the other holders were absent.
  Meta elected a leader that served without the hold.
- **Cause:** a plain read quorum confirmed a member's disk, so the two old members took each other's log ends as final. The rule that replaces an absent member allows for old witnesses, and this one did not.
- **Fix:** without zones, the confirmation needs that stricter proof too.
- **What failed:** the same rule with zones. Meta then does not restart after a power loss without one zone, which it promises: `TestSixMetaMembersRecoverFromPowerLossWithoutAZone` and two
  other tests failed. By reasoning, that restart looks the same as one in which a second zone has lost its last syncs, so one of the two promises must yield. `TestOldWitnessWithAZoneConfirmsNoOldDisksOfTwoMembers` shows the loss with zones, as an expected failure.
- **Test:** `TestOldWitnessConfirmsNoOldDisksOfTwoMembers` failed in 3 of 3 runs without the fix.
- **Cost:** with five or more members and no zones, members that restart together with the stores, beside an absent member, wait for the witnesses that may replace that member. With up to 8 stores, that is all of them.
