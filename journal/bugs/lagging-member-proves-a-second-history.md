# A member that had lagged proved a second history complete

- **Found by:** a model's review of [the replacement of a forked log](all-meta-members-on-old-disks.md), on real processes. That change made the loss automatic. In 469ac2b4 it needs a second restore of the images.
- **Symptom:** member C was down while A and B acknowledged a hold. They returned on images from before it, and all three ran without the stores. The stores then exposed A and B, but not C, whose disk had lost nothing.
  A and B resumed beside C. Meta served without the hold, and reported nothing. With a clock error it repeated timestamps. Every witness had a valid disk.
- **Cause:** the proof of a resumption compared C's last entry with the witnesses' last one by term first. That is right within one history, but C had its later term from the second.
- **Fix:** C's log must contain the witnessed entry, which its term, its index and the nonce of the leader's process identify. One process writes one log in a term, so that is exact. Each tick carries the nonce,
  the state keeps it for the last 32 terms, and the witnesses save it with their entry. C reports the end and the nonce of each term in its log: a graceful stop of all members ends in unwitnessed terms.
  A member with an unverified start now always replaces its log. It used to keep one whose incarnation C recorded, and its saved starts then stopped it again.
- **What failed:** the first fix compared the incarnations that C records with those that the witnesses have saved. It had to exempt resumed members, so a second history in the same term on images from before a
  resumption passed, and lost the hold in 5 of 6 runs in virtual time. By reasoning, so did one without a committed tick. It also refused every proof after a member's recent restart.
- **Cost:** 10 bytes in each tick and each witness's file. Old disks do not resume by themselves if the valid member has truncated the witnessed entry's term or applied no tick of it, or until an upgrade
  is finalized. They then need a newest directory or `perkv recover meta`. The nonce first had no feature gate, which the simulation's unfinalized seeds exposed. Keeping the first fix for that period would have kept its loss.
- **Open:** C's records of the second history make the newest directories of A and B look old, so meta waits until C starts on an empty directory. If they have restarted more often than in the second history, C's
  later term can win the election instead. Meta then lacks the hold until it has merged their state, and reports an incident. C cannot just stop when it lacks a witness's entry: after a lost history, one witness that returns would stop every member.
  Refusing to confirm such a leader comes too late, because the election has already replaced the newest logs. With the nonce, C could prove that it lacks the entry and that A has it, and take A's state. But A
  would have to offer its log while its disk counts as old, and no vote could be cast until that is settled. That was not built.
- **`perkv recover meta`,** by the same review, kept the state with the latest term, and so dropped a hold that a running newest directory had. It now merges the holds, bounds and ids of every member of the same group into that
  state, as the leader does for a member that returns. An earlier attempt preferred a member that had applied the witnesses' last entry, and kept the hold in only 7 of 15 runs. Incidents, removals and maintenance still come from one member, as the report says.
  The report also compares the leader's nonce before it says that nothing was lost. `TestMetaRecoveryKeepsTheHoldsOfANewestDiskBesideASecondHistory` was the expected failure.
- **Tests:** `TestLaggingMemberProvesNoSecondHistoryComplete` failed in both variants without a fix, and `TestSecondHistoryOnImagesFromBeforeAResumptionProvesNothing` with the first one.
  `TestOnlyEntriesOfTheSameLeaderProveAWitnessedEntry` covers a history without a tick, for which no scenario was found.
  `TestOldMetaDisksResumeBesideALogWithUnwitnessedTerms` fails without the ends of the terms. `TestNewestDisksRecoverMetaBesideALaggingMemberOfASecondHistory` is the expected failure, and checks the remedy.
- **A review of the nonce** found a hang on real processes, in 5 of 12 rounds: a term's first round of the witnesses can precede its first tick, so they saved no nonce, and old disks did not resume. The leader now
  uses its own nonce for an entry of its term, and 24 of 24 rounds resumed (`TestFirstWitnessedEntryOfATermHasItsNonce`).
