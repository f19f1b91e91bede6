# A disk that hung while it staged a snapshot was reported nowhere

- **Found by:** a model-run test of the operator's tools, which froze the file system of a snapshot's receiver.
- **Symptom:** a drain or a repair made no progress for 140 s, in 5 of 5 runs. `status`, `/health`, the alerts and `node remove --wait` named no cause.
- **Cause:** only log syncs, reads and event loops were timed. A new store has no other writes than its staged tables.
- **Fix:** a write of an incoming snapshot that lasts 10 s makes the store stalled for `status`, `/health`, the alerts and the placement.
- **Cost:** one clock reading for each chunk; not measured. Elections ignore this state, so a slow sync of a large snapshot moves no leader.
- **Test:** `TestStatusReportsADiskThatHangsWhileItStagesASnapshot`, which failed without the fix.
