# A drain onto a waiting store took a serving range down

- **Found by:** a model-run tester, on real processes.
- **Symptom:** a voter crashed together with a store that shared no range with it, and only that store restarted. `node remove` of another voter moved its replica there. The range then had no leader.
- **Cause:** a learner acknowledges entries, so the leader counted it as live. Its promotion made it a majority with the voter that it awaited, which suspended it.
- **Fix:** heartbeats list the awaited peers. A leader does not count a learner that awaits one of the next voters, and rejects a promotion whose quorum needs it.
- **Rejected:** exempting a replica that is newer than the restart. Its proof would have to be in the membership entry, and the next restart would suspend the replica anyway.
- **Test:** `TestDrainOntoAStoreThatAwaitsAVoterKeepsTheRangeAvailable` fails without the fix.
- **Cost:** such a drain waits until the absent voter returns or is replaced. Any promotion that needs the learner for its quorum waits for that node's first heartbeat.
