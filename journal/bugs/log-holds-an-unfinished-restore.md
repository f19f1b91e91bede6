# A log with an unfinished restore by the last release was restored

- **Found by:** a model-run tester who reviewed the earlier fixes, on real processes.
- **Symptom:** exit code 0 with 74,900 of 300,000 rows.
- **Cause:** that release protects no range while it loads a single backup, and the replay dropped the changes of its marker.
- **Fix:** the verification rejects a time at which the last change of the marker is a put.
- **Test:** `TestTimeAtWhichTheSourceHeldAnUnfinishedRestoreIsRejected`.
- **Cost:** none. A standby that already follows such a log still passes through those times, as the readers of its primary do.
