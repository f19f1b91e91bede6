# `cluster start` lost its settings

- **Found by:** a model's reading of the commands, and then tests on real processes.
- **Symptom:** a killed first start, run again without its flags, took the default settings.
- **Cause:** `cluster.json` recorded the nodes but not the settings.
- **Fix:** `cluster.json` has `initial_settings`.
- **Cost:** none recorded.
- **Test:** `TestKilledFirstStartKeepsItsSettings`.
