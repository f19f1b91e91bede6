# Old disks on all meta members went undetected, or blocked a newest one

**Found by** a model-run test of real processes. The lost hold was found while that case was reproduced, in virtual time and on real processes.

**How it showed.** All members started on old disks while no store answered. After the stores' return, a restored newest directory counted as old too.
In other runs, meta came back without an acknowledged hold.

**Cause.** The members elected a leader and wrote a second history.

- A member that restarted compared the stores' records only with its latest log, which had outgrown them.
- The leader made the witnesses save its positions before it had compared its log with their records.
- A member that had found its disk old still answered position queries, with what it remembered of the second history.

**Fix.** A member saves its log position at each start that the witnesses have not confirmed, and compares every record with those positions too, until they
have. Meanwhile it raises no oracle bound before one store has answered, so it issues no timestamp and no hold. A leader asks a witness for its record before the
first save. A stopped host answers no position query. A member with an unconfirmed start resumes only beside a log that records its last incarnation,
because entries of a second history could win the election.

**Failed attempt.** Electing no leader before one store has answered prevents the second history, and let one newest directory recover meta. It also left a
restarted meta without `status` while the stores were down, and stopped it for good if they had all run on empty directories. Four tests showed that.

**Cost.** One file, written at a start without the witnesses and once after it; on a full disk it is skipped. After such a start, timestamps need one store.

**Second fix.** One newest directory still did not recover meta, because a member of the second history can resume only without its log. Once the witnesses prove that another member has every
acknowledged entry, such a member now deletes its log, and takes that member's committed state. Its disk is then an old image of the first history, and resumes as any other: with a vote floor, and a position above
every recorded one. The second history has acknowledged nothing. No message or format is new. A crash during these few writes leaves a disk that counts as corrupt. That member joins again once the other has
resumed. If both crash then, meta needs `perkv recover meta`, as before.

**Later cases**, each with its own file: [a lagging member proves a second history](lagging-member-proves-a-second-history.md),
[empty stores clear the saved positions](empty-stores-clear-unverified-starts.md),
[an empty](empty-store-confirms-old-meta-disks.md) or [a lagging store](lagging-stores-confirm-old-meta-disks.md) counts as the first answer, and
[images from an unconfirmed start did not resume](unverified-meta-images-do-not-resume.md).

**Tests.** `TestOldDisksOfAllMembersAreDetectedAfterARunWithoutStores`, `TestOldDisksOfAllMembersIssueNoTimestampWithoutStores`. For the second fix:
`TestOneNewestDirectoryRecoversMetaFromOldDisksOfAllMembers`, formerly an expected failure; `TestSecondHistoryIsNotReplacedFromAnOldDirectory`, which fails without the comparison with the witnesses' last entry; and
`TestPowerLossInsideTheReplacementOfASecondHistoryLosesNoHold`, which also passed once at every other write up to the 45th.
