# Ranges whose ids differed by 1,024 shared a client's record of commits in flight

- **Found by:** reading, and then a test.
- **Symptom:** an unanswered one-phase commit made the other range count as unresponsive, so its batches waited. By reading, responses of the other range also hid a failed one.
- **Cause:** the records were an array, indexed by the range id modulo 1,024.
- **Fix:** a map by range id. It grows with the ranges that a client has written to, as its route cache does.
- **Test:** `TestUnansweredCommitMakesOnlyItsRangeUnresponsive` fails without the fix.
- **Cost:** a lookup in a `sync.Map` instead of an index, two or three times for each one-phase commit. Not measured.
