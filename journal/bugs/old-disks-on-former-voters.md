# Old disks on a voter and on the one that a move had just replaced lost a commit

- **Found by:** a model-run review, on real processes. Its two relatives were found by reading, and then shown by tests.
- **Symptom:** a move replaces C with D among A, B and C, while A is partitioned. B and D commit, and B, C and D crash. B and C return without their last 0.6 s of syncs, before any node has
  recorded their positions. A, B and C then elected a leader while D was down, and served the previous value. No incident was reported.
- **Relatives:** the same happened after the demotion of one of four voters, and with two old disks of five that both lacked the promotion of the fifth.
- **Cause:** every running node listed the former voters, of which a majority had old disks. No rule on responses can cover that, because the running nodes have the same disks and
  messages as after a crash with an unrelated store D.
- **Fix:** a set of voters stops counting only after a quorum of it has [recorded its log positions](../recorded-voters.md) in meta.
- **Test:** `TestOldDisksOnAMajorityOfTheFormerVotersWaitForTheCurrentOnes`, `TestOldDisksOnAVoterAndADemotedOneWaitForTheHolder` and
  `TestTwoOldDisksThatLackThePromotionOfAFifthVoterWaitForTheHolders` each lose the commit without their part of the fix. So do 8 of the first 40 seeds of the search's `range-former-voters`.
- **Cost:** a change of the voters needs one more entry, and a write to meta by each voter. It does not finish while meta is down.
