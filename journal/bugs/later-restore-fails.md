# The later of two restores reported a complete restore as unfinished

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** a restore that started while another compared the cluster failed with "the restore is unfinished". A rerun then asked for a new cluster.
- **Cause:** the earlier run raised the safe point and deleted the marker although it no longer owned it.
- **Fix:** both steps check the marker, so the earlier run reports the takeover and the later one finishes.
- **Cost:** if the later run dies, a third must finish the restore.
- **Test:** `TestRestoreThatStartsDuringTheComparisonOfAnotherFinishes`.
