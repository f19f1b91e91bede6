# A store without a link to meta stopped the oracle while a machine was down

- **Found by:** a model-run test of real processes, in 4 of 4 runs.
- **Symptom:** a member and one of three stores were down, and a second store lost only its links to meta. Nothing committed until they returned.
- **Cause:** the leader called its [witnesses](old-meta-disk-votes.md) only directly.
- **Fix:** after a failed call it offers the witnesses that have answered as proxies, with the forwarding that replica moves use.
- **Cost:** one probe of a proxy for each failed call.
- **Test:** `TestWitnessThatIsCutOffFromMetaIsCalledThroughAnother`.
