# Blind writes to an unavailable range stopped a hot key

- **Found by:** a model-run test of batches.
- **Symptom:** while batches on a hot key kept arriving that also set a key of an unavailable range, no batch on the hot key committed.
- **Cause:** a batch reserved its blind writes only after an abort. Each new one therefore joined a group, whose prewrite timed out.
- **Fix:** a batch also reserves them if the last request to one of their ranges has failed. It then waits outside the groups.
- **First attempt:** deciding that only on arrival left one more aborted group, of the batches that had queued before the failure was
  known. An abort now restarts those.
- **Cost:** one look-up in the route cache for each blind write; not measured.
- **Test:** `TestBlindWritesToAnUnavailableRangeDoNotStopAHotKey`.
