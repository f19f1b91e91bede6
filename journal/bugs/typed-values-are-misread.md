# Times, sizes, numbers and zones were read as other values

- **Found by:** model-run testers; the numbers by a search for the same mistake.
- **Symptom:** `2027-01-10-09:17` was midnight at the offset -09:17, `0,5GiB` was 5 GiB, and the id `010` was 8. Stores in `Zone-A` or `zone-a ` formed further zones, so half of
  the ranges had two of three voters in one real zone, without a problem in `status`.
- **Cause:** the parsers accepted more than users mean, and meta compared zones byte for byte.
- **Fix:** an offset needs a time of day, and must be one that a zone has. A size has no comma. Numbers are decimal. Placement, the witnesses' committee, `status` and
  `declare-lost --zone` compare zones by `kv.NormalizeZone`. Its first version kept `zone1` and `zone-1` apart, as a tester found.
- **Options:** normalizing the flag in the node would have split each zone with a capital letter in two during a rolling upgrade, and repaired no cluster.
- **Cost:** zones that differ only in case or separators become one.
- **Test:** `TestTimesParseAsUsersTypeThem`, `TestNumbersAndSizesParseAsMeantOrFail`, `TestSpellingsOfOneZoneHoldOneReplicaOfEachRange`.
