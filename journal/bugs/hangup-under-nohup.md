# A command under nohup ended on hangup

- **Found by:** a model-run test of the command line.
- **Symptom:** `nohup perkv ...` stopped when its terminal closed; a node exited with code 0.
- **Cause:** installing a handler for SIGHUP undid the disposition that `nohup` had set.
- **Fix:** the handler is installed only if the signal is not ignored.
- **Cost:** none.
- **Test:** `TestNodeUnderNohupSurvivesHangup`.
