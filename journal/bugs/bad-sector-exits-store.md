# One unreadable sector ended the store

- **Found by:** a model's review.
- **Symptom:** a read of a table or the log that failed with `EIO` ended the process, and did so again after each restart. With one
  such sector on each of two stores, every range that they share lost its majority.
- **Cause:** only a checksum mismatch counted as damage.
- **Fix:** the node reads the file sector by sector, twice. If the same sectors fail while others are readable, they count as zeros,
  and the table is repaired or the log salvaged.
- **Rejected:** treating every `EIO` as damage. An outage of shared storage would then quarantine all replicas at once. The node
  still exits in that case, and for a bad sector in any other file.
- **Test:** `TestUnreadableSectorsOnTwoStoresCostNoRange`, `TestOnlyARepeatedLocalReadErrorIsABadSector`. Both inject the errors; no
  real bad sector was tested.
