# A meta majority on old disks retired its ids

**Found by** a model-run review of the oracle.

**How it showed.** Two of three members returned on old images. Both retired their ids, so the intact member had no quorum and
meta stayed down, although that member had every entry.

**Cause.** Retirement was the only reaction to an old disk, and a new id needs a quorum.

**Fix.** A member with an old or corrupt disk waits until a quorum confirms a leader without it, and only then retires. If the intact
members are no quorum, a member with an old disk resumes its id, given proof that one of them has every acknowledged entry: such an entry
is on every voter, or a quorum of the witnesses has saved its term and index. A file then holds that member's log end as a permanent vote
floor, and offsets that raise the log position above every record. A crash during the catch-up therefore loses neither.

**Limits.** Without that proof, the lost entries may exist nowhere, so meta waits for a newest directory. The same always holds for
old disks on two of a range's three stores: they commit without the third and without a witness, so no remaining disk shows whether they did.
Their data is kept, and the newest directory of either restores the range.

**Cost.** Three fields in the members' probes, one in the stores' positions, and one file.

**Tests.** `TestMetaRecoversFromOldDisksOfAMajority` and `TestOldMetaDisksResumeAndVoteOnlyForTheCompleteLog` fail without the fix.
`TestOldMetaDisksDoNotResumeBesideALaggingMember` and `TestOldDisksOfTwoStoresWaitForANewestDisk` check the limits.

**Changed test.** `TestMemberAsksStoresBeforeItVotes` required the retirement while meta had no leader. It now requires the detection
then, and the new id once meta has one.

**Later bugs.** [A holder on an old disk](resumption-trusts-an-old-holder.md), and [old disks on all members](all-meta-members-on-old-disks.md).
