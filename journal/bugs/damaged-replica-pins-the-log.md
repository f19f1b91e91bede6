# A damaged replica without a leader pins its store's log

- **Status:** open.
- **Found by:** a model-run test in virtual time, from a lead of [the fix for uncommitted entries](large-uncommitted-entries-pin-the-log.md).
  Not run on real processes.
- **Symptom:** a replica with 72 MiB of entries lost its state machine, or an earlier log frame, while its range had no majority. Another range then
  wrote 240 MiB, and the shared log kept all 313 MiB, with a limit of 8 MiB. With 56 MiB of entries, the log was truncated. No data is lost.
- **Cause:** such entries cannot be applied, so only `rewriteLog` releases their segments, and it moves at most 64 MiB, in one record. The limit on a
  leader's unapplied entries does not help: these entries were applied before the damage, and may fill the whole log.
- **Rejected, without an implementation:**
  - Several records: each replaces the log from its first index on, so a crash between two would lose acknowledged entries.
  - One larger record: it would hold up to the whole log in memory, and block the event loop and the syncs of all other ranges.
  - Dropping the entries: the range has no leader, so they may be the only copy of a commit.
- **Possible fix:** a record that relocates entries without replacing later ones. It changes the log format, recovery and salvage.
- **Cost:** none; nothing changed.
- **Test:** `TestLargeLogOfADamagedReplicaWithoutALeaderDoesNotPinTheSharedLog`, an expected failure for both kinds of damage.
