# A damaged replica without a leader pins its store's log

- **Status:** fixed in finalized clusters.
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
  - A staged copy of the whole log, and one record that switches to it: the entries would take their space twice, on a disk that is filling.
- **Fix:** a *relocation* record copies up to 4 MiB from the oldest segment, and replaces nothing. Readers use the copy once it is synced. Each
  segment is released before the next is copied. That continues while the rest of the log exceeds its limit, so an idle store copies nothing.
  A replay may meet the copies in any order. Each record therefore names the end of its log, and the replay reserves the missing indexes as lost entries,
  which a salvage already handles. One that remains is corruption.
- **Cost:** a new record kind, behind the gate `LogRelocation`. The entries are copied once for each limit's worth of other writes, with one sync a step, and no
  checkpoint starts meanwhile. The duration on a real disk was not measured. Logs of up to 64 MiB still move in one record, which needs no gate.
- **Tests:** `TestLargeLogOfADamagedReplicaWithoutALeaderDoesNotPinTheSharedLog` was an expected failure for both kinds of damage, and still requires the pinned log
  before the finalization. `TestRecoveryRestoresPrefixThatIncludesSyncedMutations` now crashes between relocations, and
  `TestSalvageOfRelocatedEntriesKeepsEveryVoteAndLogEnd` damages them (4,000 seeds passed once). Each of five planted bugs fails a test; two needed
  tests of their own. The simulation's logs are too small to relocate.
