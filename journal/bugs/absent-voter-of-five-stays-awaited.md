# A store of five that had caught up blocked its range after a second crash

- **Found by:** a model-run review of the [restart rules](../restart-rules.md), in virtual time.
- **Symptom:** stores A and D of a range's five crash together. A returns, and the range serves with four replicas. Any time later, A and B crash
  together, or all four lose power. The range then had no leader until D returned or was declared lost. No data was lost.
- **Cause:** only D's response ends A's comparison with D, so D stays pending in A's fence record. After the second crash, A reported that it awaits a voter. B was then in doubt, since A may have led and committed with B and D, and the
  provisional response of B suspended A.
- **Fix:** A's record lists the large groups in which it has its promises and has reached its floors, and the awaited peers that it has fenced. The recorded position covers both. After a restart, A still awaits D and collects promises
  again. It only omits D from `awaits_voter` in those groups, as it would if its fence had made D's response unnecessary.
- **Rejected:** ending the comparison, or requiring D for each range separately. An old disk may lack whole replicas, which only D's response could name, and every rule reads the set of required peers. One flag for all groups
  would also cover a replica that a forgotten split creates just after the flag is saved.
- **Limits:** A must have started after the finalization. It needs about 1 s to fence D and to save the list. A crash within that second still waits.
- **A further start:** at first each start cleared the lists. A model-run tester showed that they then stayed empty while B was down, because A needs B's promise, so any restart of A brought the wait back. A record now keeps the stored groups for the
  peers that are still fenced and awaited: no message has passed between them since. A disk that has resumed below its recorded position keeps none.
  - The lists mean every group with every peer. While a kept group has not caught up again, they therefore name no further peer, such as B. A crash of A with a third store then waits for B.
  - Preferring the new lists whenever one group has caught up was rejected: with more than five stores, some range always has.
  - Tests: `TestSecondStartKeepsTheCaughtUpGroups` was an expected failure. `TestRecordKeepsCaughtUpGroupsOnlyForThePeersThatStayFenced` checks that B is not listed. `range-second-crash` has the further start in half of its seeds.
- **Test:** `TestTwoStoresRestartBesideOneThatOneOfThemStillAwaits` was an expected failure. `TestSecondCrashWaitsForTheAbsentHolderUnlessTheLeaderHadCaughtUp` loses a commit if the list ignores the floors. The search has the new kind
  `range-second-crash`, which missed that planted bug in 150 seeds. The exhaustive model lacks the rule.
- **Cost:** while a store awaits a fenced peer, it checks its groups ten times a second, and its record has 1 to 3 bytes for each large group that they share.
