# Old disks on a meta member and a write quorum of witnesses lost a hold (open beyond the fault model)

- **Found by:** a model's review of the stated limits. The case inside the fault model showed while the proof for the rest was written.
- **Symptom:** one of three members was down, and the other two acknowledged a hold. One of them and the witnesses that had saved it returned on old disks, beside the first member. Meta served without the hold.
  An oracle bound is lost in the same way, so timestamps can repeat if the clock is behind too.
- **Cause:** a restarted member takes the responses of all witnesses for proof, in place of an absent member. But one zone could be a write quorum: with uneven zones, such as four stores in three, and after
  the witnesses had left a failed zone. Old disks in that zone are inside the fault model, and a minority of every range.
- **Fix:** in a cluster with three or more zones, a write quorum includes witnesses of two zones, unless every member has synced the entry. A restarted member's term needs two zones as well.
- **Rejected:** two zones for every entry. Meta would stop if the stores of two zones failed beside three running members, although no member could then lead without the entry.
- **Cost:** while a member is down and only one zone's witnesses respond, no transaction starts until another store returns or is declared lost. A leader of 469ac2b4 still has the bug.
- **Open:** old disks on a write quorum that spans zones, or without zones on two of three or five witnesses. With two zones, the larger one stays a write quorum, because meta must outlive the smaller.
  Let members A and B and a write quorum acknowledge a hold while C and the other witnesses are down. After a power loss, B and that quorum return on images, and A stays down. Every running node then has what it would have had if nothing had been acknowledged.
  No rule can serve in one case and wait in the other. Waiting in both means that restarted stores never replace an absent member: each power loss that takes one member would stop meta until an operator declares it lost.
  That declaration would lose the same hold, since the operator knows no more than the nodes. A larger write quorum only moves the bound, and stops timestamps after fewer failed stores.
  The loss is merged and reported if A returns.
- **Test:** `TestOldDisksOfAZoneWithAWriteQuorumLoseNoHold` failed without the fix. `TestOneZoneIsAWriteQuorumOnlyWhileEveryMemberFollows` checks the cost.
  `TestOldDisksOnAMemberAndAWriteQuorumOfWitnessesLoseNoHold` is the expected failure.
