# Resolved batches aborted every group of a hot key

- **Found by:** a model-run test of the clients, on real processes.
- **Symptom:** 2,000 batches/s paid one merchant, each with a deadline of 300 ms and `ResolveCommit` after `ErrCommitUnknown`. After one pause
  of the leader for 500 ms, 0 to 57 committed in each second, for as long as the load lasted.
- **Cause:** a resolution wrote a rollback record, but left the batch queued at its home. Its id then aborted the prewrite of its whole group, and
  each abort removed only one such id. The other batches passed their deadlines meanwhile, and were resolved too.
- **Fix:** a group omits every id that has a rollback record or a resolution in progress. The resolution of an id in the running group first waits
  for that group, for at most 200 ms plus four lock times. Prewrite still checks the ids, so safety depends on neither.
- **Rejected on paper:** looking up the records alone. Under a steady stream of resolutions, one lands between the look-up and the prewrite.
- **Result:** the full rate within a second after the pause (2,000/s; 6,000/s with a deadline of 100 ms; no hot key) and after a kill of the leader,
  one run each.
- **Cost:** one in-memory look-up for each batch, and that wait for a resolution.
- **Test:** `TestHotKeyRecoversWhileCallersResolveTheirBatches`.
