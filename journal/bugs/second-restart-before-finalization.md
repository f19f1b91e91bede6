# Before the finalization, a second restart forgot a lost peer

- **Found by:** a model-run tester, on real processes.
- **Symptom:** a leader of five replicas was declared lost. A follower whose old disk did not list it started twice, and then elected a leader without a commit. No incident was reported.
- **Cause:** only a finalized cluster may store the loss of a required peer in the fence record. The first start fenced the lost leader, so the second required nobody.
- **Fix:** until the record can have that field, it keeps the lost peer pending. Each start then requires that peer again, and so the other voters of its large groups.
- **Test:** `TestSecondRestartBeforeFinalizationLosesNoCommit` fails without the fix.
- **Cost:** in a cluster of version 1, each restart of that store waits for every other voter of those groups, even a fenced one, until the lost store returns or is removed.
