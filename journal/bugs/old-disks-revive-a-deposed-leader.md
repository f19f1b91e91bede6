# Old disks on most meta members revived a deposed leader

- **Found by:** a model-run review of the [witness committee](../witness-committee.md), which left it as a stated limit.
- **Symptom:** a leader was paused together with its clock. The other two members elected a successor, issued timestamps, and returned on images from the time of the pause.
  The resumed leader issued the rest of its last bound, which lay below those timestamps.
- **Cause:** a leader confirmed the disks of a quorum once in its term. It then counted any later incarnation of a voter, and repeated the confirmation only if a witness showed it a later term.
  That came too late for the stored bound, and never if its write quorum missed the successor's.
- **Fix:** a confirmation covers only the incarnations that the leader knew before it. After another has appeared, timestamps and witness rounds wait for a new one.
  An incarnation that the last confirmation covers only attests the term, so a rolling restart still needs no read quorum of the witnesses. The rule about later terms is deleted.
- **Rejected:** a restarted follower could withhold its attestations until the witnesses have confirmed it. The same confirmation of leadership serves `status`, which must work without stores.
- **Test:** `TestDeposedLeaderBesideOldDisksIssuesNoTimestamp` failed in 5 of 5 runs without the fix, for both ways of confirming a timestamp.
- **Cost:** when a follower restarts, timestamps wait once for about a round trip. If most members restart beside a running leader, they wait for a read quorum of the witnesses, as after a restart of all.
  A leader of 469ac2b4 still has the bug. No message or format changes.
