# A server stopped with exit code 0 and no log line

- **Found by:** two model-run testers, once each: `perkv tikv` and a store, both after a pause. It did not repeat.
- **Probable cause:** the kernel sends SIGHUP and SIGCONT to a paused process whose process group loses its parent, as in a test script. SIGHUP stops a server gracefully. That is not proven.
- **Fix:** each server logs the signal that has stopped it.
- **Test:** `TestNodeUnderNohupSurvivesHangup` requires that line.
