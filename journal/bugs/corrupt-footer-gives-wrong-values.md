# One corrupt byte in a table's footer gave wrong values, or a crash loop

- **Found by:** a model-run tester who changed single bytes of a stopped store.
- **Symptom:** with the footer's version changed from 4 to 2, every long value was read with a leading zero byte, and `/health` stayed 200. With version 5 the store panicked at each start.
- **Cause:** the footer of Pebble's format 4 has no checksum, and Pebble trusts it. The earlier test of corrupt tables sampled offsets, and missed this byte.
- **Fix:** `engine.VerifyTableRead` checks each footer that Pebble or a repair reads: the constant fields, that the metaindex ends where the footer begins, and that the index
  handle selects neither a data block nor a block that the metaindex lists. A fault is corruption, which the existing repair handles.
- **Options:** Pebble's checksummed footers need columnar blocks, which cost more to write, and would leave the existing tables unprotected. A checksum in the footer's padding
  would leave them too. A length check of long values would cover one symptom only.
- **Cost:** one read of under 200 bytes when a table is opened. The benchmark variant with columnar blocks is removed, since the engine now rejects such tables.
- **Test:** `TestEveryValueOfEveryFooterByteIsHarmlessOrDetected`, `TestEveryCorruptByteOfASmallEngineIsRepairedOrRefused`, `TestEveryFlippedBitOfTheIdentityIsHarmlessOrRefused`.
