# A range stayed unavailable if its leader's disk hung during a membership change

- **Found by:** repeated runs of `TestStalledStoreIsReportedAndRepaired`, which failed 10 times in 720.
- **Symptom:** a range in the middle of a move elected no leader for as long as the disk hung, and was not repaired.
- **Cause:** a leader applies a membership change only after its own sync, and a transfer waits until every entry is applied. The
  followers completed no election either, probably because the leader's heartbeats kept interrupting their campaigns.
- **Fix:** a stalled leader whose next entry to apply is a membership change steps down, if healthy voters are a quorum.
- **Cost:** an election instead of a handover in that state.
- **Test:** `TestStalledStoreIsReportedAndRepaired`, which then passed 720 of 720 runs. It reaches this state only by chance.
