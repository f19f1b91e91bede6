# Open: a store of five awaits an absent one even after it has caught up

- **Found by:** a model-run review of the [restart rules](../restart-rules.md), in virtual time.
- **Symptom:** stores A and D of a range's five crash together. A returns, and the range serves with four replicas. Any time later, A and B crash
  together, or all four lose power. The range then has no leader until D returns or is declared lost. No data is lost. A rolling restart and a graceful
  stop of all four cause no wait. a125263 served here, because it did not allow for two old disks.
- **Cause:** only D's response ends A's comparison with D, so D stays pending in A's fence record. After the second crash, that looks like one crash of
  A, B and D, which must wait.
- **Rejected:** ending the comparison once each of A's replicas has its promises and floors. An old disk may lack whole replicas, which only D's response
  could name, so this needs a record for each range. It would be a further exception to the restart rule, for a state in which `status` already lists D
  and the command.
- **Cost:** none; nothing changed.
- **Test:** `TestTwoStoresRestartBesideOneThatOneOfThemStillAwaits` is an expected failure, and checks the remedy.
