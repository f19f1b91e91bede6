# A member that had lagged proved a second history complete

- **Found by:** a model's review of [the replacement of a forked log](all-meta-members-on-old-disks.md), on real processes. That change made the loss automatic. In 469ac2b4 it needs a second restore of the images.
- **Symptom:** member C was down while A and B acknowledged a hold. They returned on images from before it, and all three ran without the stores. The stores then exposed A and B, but not C, whose disk had lost nothing.
  A and B resumed beside C. Meta served without the hold, and reported nothing. With a clock error it repeated timestamps. Every witness had a valid disk.
- **Cause:** the proof of a resumption compared C's last entry with the witnesses' last one by term first. That is right within one history, but C had its later term from the second.
- **Fix:** the proof needs two more facts.
  - C's log contains the witnessed entry. C reports the end of each term in its log. Demanding that entry's term as C's last one would be simpler, but a graceful stop of all members ends in unwitnessed terms.
  - C's state records the same incarnation of each other voter as the witnesses do. A second history can repeat the first one's term and outgrow its index, but it starts with a restart that no witness has saved.
- **Cost:** old disks no longer resume by themselves if a member had restarted just before the last witnessed entry, or since, or if the valid member has truncated that entry's term. They need a newest directory or
  `perkv recover meta`. Beside a member of 469ac2b4, which reports no terms, its last term must be that of the witnessed entry.
- **Limits, by reasoning:** the second fact needs a committed tick of the second history. One that ended before that, with the same term and at least the same index, would pass. So would one with the same term on images from before an earlier resumption.
- **Open:** C's records of the second history make the newest directories of A and B look old, so meta waits until C starts on an empty directory. If they have restarted more often than in the second history, C's
  later term can win the election instead. Meta then lacks the hold until it has merged their state, and reports an incident. C cannot just stop when it lacks a witness's entry: after a lost history, one witness that returns would stop every member.
- **Open in `perkv recover meta`,** found by the same review: it keeps the state with the latest term, so it drops a hold that a running newest directory has, and reports that loss. An attempt preferred a member that has applied
  the witnesses' last entry, and records their incarnations. It kept the hold in only 7 of 15 runs, probably because a disk's commit index lags behind that entry, and was removed. Without that condition, a lagging member could displace a
  complete one. Merging the holds of all members is untried. `TestMetaRecoveryPrefersANewestDiskToASecondHistory` is the expected failure.
- **Tests:** `TestLaggingMemberProvesNoSecondHistoryComplete` failed in both variants without the fix. Its reused term needs the second fact, which also covers its other variant.
  `TestOldMetaDisksResumeBesideALogWithUnwitnessedTerms` fails without the ends of the terms. `TestNewestDisksRecoverMetaBesideALaggingMemberOfASecondHistory` is the expected failure, and checks the remedy.
