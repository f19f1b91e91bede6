# An older copy below the mount point gave the real backup a gap

- **Found by:** a model-run tester who reviewed the earlier fixes, on real processes.
- **Symptom:** the backup resumed in the copy, and moved its hold. After the mount, the volume had two windows.
- **Cause:** the copy has the right descriptor, and its early end counted as a deletion.
- **Fix:** a location that ends before what was stored, and before the GC safe point, receives nothing while the hold lasts.
- **Test:** `TestOutdatedCopyBelowTheMountPointCausesNoGap`.
- **Cost:** a volume that really has been rolled back that far waits for `--unregister` or `--hold-ttl`. A copy that the feed can still fill is continued, because that is also how a backup moves.
