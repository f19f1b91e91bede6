# `cluster start` failed while a replaced store was listed

- **Found by:** a model-run test of [the refusal of shared addresses](address-selects-the-successor.md), which introduced the bug. No release has it.
- **Symptom:** after a store's directory was deleted, `cluster start` waited for the whole rebuild, or failed with "the meta leader has not heard
  from store-3", although the cluster was serving.
- **Cause:** it looks up each node by its address, which the replaced store shares with its successor.
- **Fix:** it selects the successor, with the same function as the `range` commands. There is no cost.
- **Test:** `TestProbeSelectsTheSuccessorOfAReplacedStore`.
