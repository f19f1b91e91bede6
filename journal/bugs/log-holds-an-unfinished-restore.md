# A log with an unfinished restore by the last release was restored

- **Found by:** a model-run tester who reviewed the earlier fixes, on real processes.
- **Symptom:** exit code 0 with 74,900 of 300,000 rows.
- **Cause:** that release protects no range while it loads a single backup, and the replay dropped the changes of its marker.
- **Fix:** the verification rejects a time at which the last change of the marker is a put.
- **A relative:** a running standby applied those changes, and served the part of the restore. It now stops before the commit that puts the marker, and `status` names the cause.
  Waiting for the marker's deletion would not help: the replay of the restore takes many transactions, and a standby cannot close its ranges again.
- **Test:** `TestTimeAtWhichTheSourceHeldAnUnfinishedRestoreIsRejected`, `TestStandbyServesNoUnfinishedRestoreOfItsSource`.
- **Cost:** a restore by that release into the primary ends its standbys, as one by this release does through its gap.
