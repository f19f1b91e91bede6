# Old disks on a meta member and a write quorum of witnesses lost a hold (open beyond the fault model)

- **Found by:** a model's review of the stated limits. The cases inside the fault model showed while the proof for the rest was written.
- **Symptom:** one of three members was down, and the other two acknowledged a hold. One of them and the witnesses that had saved it returned on old disks, beside the first member. Meta served without the hold.
  An oracle bound is lost in the same way, so timestamps can repeat if the clock is behind too.
- **Cause:** a restarted member takes the responses of all witnesses for proof, in place of an absent member. But one zone could be a write quorum: with uneven zones, such as four stores in three, after
  the witnesses had left a failed zone, and with two zones. Old disks in that zone are inside the fault model, and can be a minority of every range.
- **Fix for three or more zones:** a write quorum includes witnesses of two zones, unless every member has synced the entry. A restarted member's term needs two zones as well.
- **Fix for two zones,** and for a committee that is left with one zone: that zone must stay a write quorum, because meta must outlive the other. The read side changes instead. If a write quorum of one zone's witnesses has
  restarted, the witnesses replace no absent member (`HasRestartedZoneQuorum`). A cluster with no more stores than replicas is exempt, because its write quorum is a majority of every range.
- **Rejected:** two zones for every entry. Meta would stop if the stores of two zones failed beside three running members, although no member could then lead without the entry.
  Also rejected for two zones, by reasoning: one zone may save an entry alone only if all its members have it. That spares the wait for a member of the other zone, but a down member
  and one down store could then stop timestamps, which is the more common fault.
- **Cost:** with three zones, while a member is down and only one zone's witnesses respond, no transaction starts until another store returns or is declared lost. With two zones and more stores than
  replicas, a power loss after which one member stays away needs `perkv node declare-lost` of that member. A binary of 469ac2b4 still has the bug.
- **Why that wait is necessary:** let members A and B and a write quorum acknowledge a hold while C and the other witnesses are down. After a power loss, B and that quorum return on images, and A stays down.
  Every running node then has what it would have had if nothing had been acknowledged. No rule can serve in one case and wait in the other, so the release's start was the loss.
- **Open:** old disks on a write quorum that spans zones, or without zones on two of three or five witnesses. Both exceed the fault model. The same proof applies, but here waiting means that restarted stores never
  replace an absent member: each power loss that takes one member would stop meta until an operator declares it lost.
  That declaration would lose the same hold, since the operator knows no more than the nodes. A larger write quorum only moves the bound, and stops timestamps after fewer failed stores.
  The loss is merged and reported if A returns.
- **Test:** `TestOldDisksOfAZoneWithAWriteQuorumLoseNoHold`, `TestOldDisksInOneOfTwoZonesLoseNoHold` and `TestOldDisksInTheOnlyZoneWithWitnessesLoseNoHold` failed without their fixes.
  `TestOneZoneIsAWriteQuorumOnlyWhileEveryMemberFollows`, `TestMachineRestartsAfterTheLossOfOneOfTwoZones` and `TestThreeStoresInTwoZonesReplaceAnAbsentMemberAfterAPowerLoss` bound the cost.
  `TestOldDisksOnAMemberAndAWriteQuorumOfWitnessesLoseNoHold` is the expected failure.
