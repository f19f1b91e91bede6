# One flipped bit in a large value took a store down for minutes

- **Found by:** a model-run test of disk faults on real processes.
- **Symptom:** with one flipped bit in a value of 4 MiB, reads of its key timed out for about 80 s beside two intact replicas. The
  store was then down for 113 s.
- **Cause:** on a checksum mismatch, Pebble searches for the flipped bit to improve its message, and computes the block's checksum
  up to 327,680 times. Each retried read repeated that, closing waited for those reads, and the repair repeated it again.
- **Fix:** the engine verifies each read of 8 KiB or more before Pebble sees it, from a file or from memory. That also covers large index
  and filter blocks. In three runs, the key was readable after 1 s, and the store healthy after 2 s.
- **Cost:** a block of that size has its checksum computed twice on a miss in the block cache; not measured. The check assumes
  that Pebble reads a table block by block, and that tables use CRC-32C.
- **Test:** `TestBitFlipInALargeValueIsDetectedAndRepairedQuickly`.
