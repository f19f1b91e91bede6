# A rebuild after corruption filled a disk that was 60% used

- **Found by:** model-run tests of disk faults and of the operator's procedures.
- **Symptom:** the store joined under a new id, filled its disk within 10 s, and its ranges stayed under-replicated.
- **Cause:** the retired id's directory was deleted only after every replica had been rebuilt, which needed its space.
- **Fix:** a [damaged table](damaged-block-retires-store.md) no longer retires the id. After another retirement, a store that
  is short of space deletes the former directory once each range that lists the id has a majority of voters with equal checksums.
- **Cost:** that proof reads those ranges on their other replicas.
- **Test:** `TestFullDiskReleasesTheDataOfARetiredID`.
