# A store with a hung disk recorded no fence

- **Found by:** a model-run test of the core on real processes, in 3 of 3 runs.
- **Symptom:** the disk of store C hangs. B crashes 7 s later, and C 6 s after that. B restarts on its intact disk and waits for C, although the two crashes
  were far more than 1 s apart. Their ranges have no leader until C returns or is declared lost, as `status` advises. No data is lost.
- **Cause:** C fences B, but records the fence only after a sync. B does not fence C, which still sends heartbeats.
- **Failed attempt:** healthy stores fenced a peer that had reported a stall for 3 s. The test passed. But with one store down and another one's disk hung,
  reads then stopped after 3 s, where they now continue, and `status` blamed the network for the hung disk. That needs two faults and this bug
  three, so the change was dropped.
- **Fix:** a stalled store records the fence without the sync, and lists the peer as pending. A fence also lets its own store restart without the peer, which is safe only if
  the recorded position covers every entry between the two. A fence for one direction had seemed to need a new kind of record, but a pending peer is
  required in spite of a fence, also in the release. The next sync removes it from that list.
- **Cost:** `status` names no awaited peer for a store while that is stalled.
- **Tests:** `TestRestartBesideAStoreThatCrashedWithAHungDiskNeedsNoOperator` was the expected failure. `TestStoreThatCrashedWithAHungDiskAwaitsThePeerThatItHasFenced` fails without
  the pending peer, and so does the [model](../restart-rules.md#the-model). With it and only unsynced fences, the model lost no commit with three voters, two crashes, a stop, two old
  disks and two fences (860,632 states), nor in three searches with five voters.
