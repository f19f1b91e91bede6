# Blind writes to a locked key stopped a hot key

- **Found by:** a model-run review of [the errors that a group shares](group-shares-a-refusal.md).
- **Symptom:** a key in a healthy range kept a lock whose primary had no majority. While batches on a hot key kept arriving that also set that key,
  no batch on the hot key committed.
- **Cause:** a batch reserved its blind writes only after an abort of its own, or if their route was failing. Each new one joined a group, whose prewrite timed out.
- **Fix:** after a group has failed slowly, or a reservation has failed, the batches of that shard of homes reserve their blind writes for 3 s.
  A blocked batch renews that time.
- **Failed attempt:** keeping the time in the home, which is removed when all of its batches retry at once.
- **Limit:** the first such group still delays the hot key by about 2 s at most: 0.3 to 2.2 s in three runs on real processes.
- **Cost:** in those 3 s, blind writes at one in 256 of the store's homes take one more round trip. Not measured.
- **Test:** `TestBlindWritesToALockedKeyDoNotStopAHotKey`.
