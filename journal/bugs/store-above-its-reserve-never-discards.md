# A lagging store just above its reserve repeated a snapshot that did not fit

- **Found by:** a model-run tester, on real processes with a disk of 400 MiB, in 2 of 3 runs.
- **Symptom:** every 4 s the store accepted the snapshot, became full, dropped the transfer, and was no longer full. It did not [discard its replica](../discarded-replicas.md), so the range had two copies.
- **Cause:** only offers to a full disk counted, and the proof needed a full disk too.
- **Fix:** a transfer that fails for lack of space counts as an offer, if its snapshot alone exceeds the space that was above the reserve at its start, and the disk would not be full after the replacement. It need not shrink the range.
  The proof runs while the disk is full or that snapshot still does not fit.
- **Rejected:** refusing such a snapshot by its estimate. It may compress better, and a transfer may use half of the reserve.
- **Cost:** four failed transfers before the discard.
- **Test:** `TestStoreAboveItsReserveDiscardsAReplicaWhoseSnapshotDoesNotFit`. A variant that had deleted a quarter of the rows passed without the fix, as the tester's third run did, so the test deletes none.
  With the fix, the tester's script ran once on real processes: the store discarded 9 s after the deletes, and the range took writes 4 s after a peer was killed.
