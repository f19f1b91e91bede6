# `status` and the alerts missed nodes that answered but made no progress

- **Found by:** a model-run test of the status on real processes.
- **Symptom:** `status` listed no problem while hung disks kept meta from issuing timestamps, while a store's event loop was
  blocked, and while a wrong MTU kept entries from followers. In the last two cases, a planned stop of a healthy store then
  stopped ranges.
- **Cause:** each check tested for answers, and none for progress. A store reported its stall only in its own `/health`.
- **Fix:** a meta leader that has committed no tick for 5 s says so in `status` and `/health`, and its `perkv_meta_is_leader` is
  0. A stalled member answers 503. Heartbeats report a stall, and the voters that lag without progress in five samples. Such a
  voter does not count toward the quorum of an available range, and the ranges of both kinds of store count as under-replicated. A
  stall that outlasts the repair delay drains the store.
- **Cost:** one sample for each follower a second.
- **Tests:** `TestMetaThatCannotCommitIsReported`, `TestStalledStoreIsReportedAndRepaired`, `TestStatusNamesEveryStalledStore`,
  `TestFollowersThatReceiveNoEntriesAreReported`.
