# `cluster start` lost settings, and neither it nor `certs create` synced its directory

- **Found by:** a model's reading of the commands, and then tests on real processes.
- **Symptom:** a killed first start, run again without its flags, took the default settings. A removed node never started again,
  even on an emptied directory. A trace showed no sync of `cluster.json`, and none of the directory of new certificates.
- **Cause:** `cluster.json` recorded the nodes but not the settings, nothing cleared `is_removed`, and both commands ended with a
  rename.
- **Fix:** `cluster.json` has `initial_settings`. An empty or absent data directory clears `is_removed`. Both commands sync the
  file and its directory.
- **Missed at first:** a model-run test added a removed store again with its `command`. Its directory was not empty, so `cluster start` never started
  it. `cluster.json` now has the registration token of the removed directory, and any other clears `is_removed`
  (`TestRemovedNodeThatWasAddedWithItsCommandStartsAgain`).
- **Cost:** deleting the directory of a removed node adds the node again at the next start.
- **Tests:** `TestKilledFirstStartKeepsItsSettings`, `TestRemovedNodeStartsAgainOnAnEmptiedDirectory`,
  `TestCertificatesAndManifestAreDurable`.
