# A store that returned after the loss of a machine did not restore the oracle

**Found by** a model's review of the [witnesses](old-meta-disk-votes.md), and by a model-run test of real processes, in 4 of 4 runs.

**How it showed.** Store C was stopped or paused. A machine with a member and store A failed, and C returned. Meta and every range had a majority, but
no timestamp was issued until A returned or was declared lost.

**Cause.** After 1 s of silence the witnesses were A and B, and their quorum both.

**Fix.** A silent store is left out only while a member is absent or lags, since only then does a restart depend on it. Otherwise it is a witness until
the repair delay has passed, and for good if no store could take its replicas. The selection never affects safety: every change is joint.

**Cost.** If a store is down, and a power loss then takes a member for good, meta waits for `perkv node declare-lost` of that member. Before, it did so only if
the store had gone down within 1 s of the power loss. A model-run test confirmed that, in 3 of 3 runs;
`TestMetaRecoversFromPowerLossWithoutAMemberAndADownStore` is its expected failure. It is the same choice as below, made the other way.

**Second fix.** That test also found two orders that the fix missed: the member failed 0.3 s before store A, or C lost its links to meta after the member had
failed. The witnesses now shrink below the replica count only if the peers do not hear the omitted store either. If it was silent before the member
lagged, they wait 10 s. That costs up to 0.5 s before a restart needs no operator after the loss of a zone, or 10 s if its stores failed first. Not measured.

**Open.** If C is down together with a member, as when a whole machine pauses or restarts, the witnesses still become A and B. Keeping C instead was rejected:
after C's machine is lost, a restart of B's machine would then need the operator, which `TestMetaServesAndRestartsAfterTheLossOfAZoneWithMostStores` forbids.
No rule allows both and survives the rollback of one machine:

1. If B and C may continue without A, they acknowledge a hold. C then goes down, B's machine returns to an image from C's absence, and A returns.
2. A and B now have the disks that they would have after a power loss during C's absence. If they may start, the hold is lost.

`status` names the command that ends the wait. `TestMachineOutageThatOverlapsTheLossOfAnotherStopsNoTimestamps` is the expected failure, and checks that remedy.

**Attempts on both open cases.** Each rule was built, and run against the tests of both sides.

| Rule | Fixes | Breaks |
| --- | --- | --- |
| The witnesses never shrink below the replica count | The overlapping machine outages | A restart beside a lost machine waits (`TestMetaServesAndRestartsAfterTheLossOfAZoneWithMostStores`). |
| They always leave a silent store | The power loss beside a down store | The bug of this entry returns (`TestStoreOutageThatOverlapsTheLossOfAMachineStopsNoTimestamps`). |
| They never shrink, and a plain read quorum of restarted stores replaces an absent member | Both | An acknowledged hold is lost beside one old machine (`TestOldMachineDoesNotReplaceAMemberAndAStoreThatHadReturned`). |

That last test is the proof for the power loss. Store A is down and machine C fails. A returns, and A and B acknowledge a hold, which this entry's fix requires. After a power loss, B's machine returns on an image from
A's absence, beside C, while A and its member stay down. B and C then have the disks of the harmless case. Only a choice between two waits remains, or a fault model without old machines.

**Tests.** `TestStoreOutageThatOverlapsTheLossOfAMachineStopsNoTimestamps`, `TestStoreThatReturnsAfterTheLossOfAMachineIsAWitness`,
`TestStoreReturnsAfterTheStaggeredLossOfAMachine`, `TestStoreThatIsCutOffFromMetaStaysAWitness`.
