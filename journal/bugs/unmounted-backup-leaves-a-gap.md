# A late or interrupted mount left a permanent gap in the log

- **Found by:** a model-run tester, on real processes.
- **Symptom:** the log went to the empty mount point, or a new backup began there and deleted the real one's hold. `status` showed a lag of 1 s. One URL on two
  servers deleted a hold in the same way.
- **Cause:** an existing directory counted as the backup, and meta took equal locations for one backup. The audit never repaired a gap, and the last audit's error was dropped.
- **Fix:** each write checks the location before and after it, as a single backup does with its lock. A location that meta lists for another backup id is rejected. The
  audit fills a gap from the feed. The exit code needs a successful audit.
- **Test:** internal/backup/location_test.go, `TestSeededDisasters`.
- **Cost:** three small reads for each object. An emptied location needs `--unregister` before its reuse, and two servers need different URLs.
