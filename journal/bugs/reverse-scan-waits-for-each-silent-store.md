# A reverse scan waited for each store of a silent zone in turn

- **Found by:** a model-run review of [the fix for forward scans](silent-stores-are-detected-in-turn.md). A test and real processes then reproduced it.
- **Symptom:** with 4 of 12 stores paused, a client's first reverse scan took 2.5 s, or 0.6 s for each of them.
- **Cause:** the look-up that a silent store starts named only the leaders of the following ranges.
- **Fix:** if the range has had a reverse call since its last refresh, a second look-up loads the preceding ranges.
- **Result:** 0.64 s in each of three runs on real processes.
- **Cost:** one more look-up for such a refresh, and one atomic store for each page of a reverse scan. Not measured.
- **Test:** `TestCallsAcrossASilentZoneWaitForItOnce`.
