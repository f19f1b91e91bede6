# `node remove` took meta's quorum, or blocked every later change

- **Found:** by model-run tests of meta, of the operator's tools and of node identities.
- **Symptom:** a healthy member was removed beside one with a hung or full disk, and timestamps stopped. If the leader was lost just
  after it had accepted a removal, no member could join or leave, and a restart then demoted the live member.
- **Cause:** any member that answered a probe counted as live. The leader retried only the first pending change.
- **Fix:** a probe response has the state of the disk, and `status` shows it. A running member is removed only if a majority of the
  remaining voters has started on healthy disks; the leader checks that again before the change. It removes members that are down
  first, then adds, then removes running ones, and tries the next change after a refusal. Any group changes its membership only
  after a quorum of the next one has synced what was applied when the change began.
- **Failed attempt:** requiring an acknowledgement in the current term and no reported stall. A disk that had just hung passed both.
- **Cost:** a change waits for a lagging voter that its quorum needs.
- **Tests:** `TestMetaRemovalBesideAFaultyDiskIsRefused`, `TestAcceptedMetaRemovalWaitsForAHungDisk`,
  `TestInterruptedMetaRemovalBlocksNoOtherChange`.
