# A partial delete returned no space

- **Found by:** a model-run test on real processes.
- **Symptom:** 75 s after version GC, deleting 40% of 200 MB had freed nothing.
- **Cause:** a range compacted only if one pass deleted half of it, and without further writes Pebble compacts nothing.
- **Fix:** deleted rows add up over passes, and a quarter of the range suffices once the deletes have ended. An idle range needs a sixteenth.
  A first version did not wait for their end, and the test on real processes then failed with just under 30% freed.
- **Rejected:** a quarter of any garbage. A steadily overwritten range deletes that much in each full pass, and its writes already cause the compactions.
- **Test:** `TestPartialDeleteReturnsItsSpace`.
