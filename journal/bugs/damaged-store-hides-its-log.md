# A store with a damaged table hid its log from restarted peers

- **Found by:** a model-run test of the fix for [damaged tables](damaged-block-retires-store.md), on real processes.
- **Symptom:** C is down, and A and B commit a write and crash. B has a damaged last frame, and A a damaged or missing table. B and
  C served the previous value for good, although A ran with the commit in its log. With a missing table, A then retired its id.
- **Cause:** a quarantined replica does not know its voters, so it reported no log end. A store without an engine reported none at all.
- **Fix:** both report the ends of their logs. A peer that lacks those entries waits, until the quarantined replica has
  [got a snapshot](quarantined-replica-blocks-election.md), or until it has [copied the entries](damaged-manifest-blocks-election.md).
- **Cost:** the range is unavailable during that wait.
- **Test:** `TestQuarantinedReplicaWithTheLongestLogIsElected`, `TestStoreWithAMissingTableReportsTheCommitThatOnlyItsLogHolds`.
