# A store without meta kept its fence against a returned peer

- **Found by:** a model-run test of the core on real processes.
- **Symptom:** a store was cut off from meta while a peer was down. After that peer had returned and the third store had failed, nothing committed.
- **Cause:** only the store's own call to meta could lift a fence.
- **Fix:** such a store sends the update through a peer that reaches meta. The record's version already makes a delayed copy harmless.
- **Cost:** one method in wire 3.
- **Test:** `TestStoreWithoutMetaLiftsItsFence`.
