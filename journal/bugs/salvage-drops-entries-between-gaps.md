# A salvage dropped the entries between two gaps

- **Found by:** a model's review of [the salvage](damaged-log-frame-retires-node.md). Reproduced in clusters in one process.
- **Symptom:** of two gaps in one log, the entries between them were dropped, although they could be the last copy of a commit.
- **Cause:** a group had one detached log.
- **Fix:** each gap starts a detached log (83af926).
- **Cost:** one more kind of log record, which only a salvage writes.
- **Test:** `TestSalvageKeepsEveryIntactEntry`, `TestSalvageKeepsTheEntriesBetweenTwoGaps`.
