# Full meta disks stopped a recovery after its fence

- **Found by:** a model-run tester, by reading. A test in virtual time confirmed it.
- **Symptom:** `perkv recover apply` fenced the lost stores, and then failed, because most meta members had no space for its hold.
- **Cause:** it tolerated the limit on the number of holds, but not the one on their space.
- **Fix:** it continues without the hold in both cases. The report shows whether GC has passed the window.
- **Test:** `TestRecoveryOfRangesNeedsNoSpaceForItsHold`, which failed without the fix.
