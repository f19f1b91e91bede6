# A clone of an idle store retired its running original

- **Found by:** a model-run tester, on real processes.
- **Symptom:** a copy of an idle store's directory started with the same `--advertise`, as on a cloned machine. The original gave up its id and its replicas. Two clones took a range's majority.
- **Cause:** a registration with both the id and the address of a store counted as its restart. The copy was not old, so it began a new incarnation. Peers reported that to the
  advertised address, where the original took it for proof of a rollback.
- **Fix:** each store process has a random nonce. Meta probes the address at such a registration, and rejects it if a process with the same token and another nonce responds. A model-run review showed
  that one probe is too few, since an original may be paused for the copy. Meta now repeats it until a process responds, or the store counts as down.
- **An original that stays unresponsive** was still retired, since meta could not tell the clone from a restarted store that only meta cannot reach. A store now probes its own address first. If neither it nor meta reaches
  a store there, its registration waits, and the clone exits once the original responds (`TestCloneWaitsForAnUnresponsiveOriginal`). Either probe suffices, so a network that does not route a machine's address back to
  it costs only up to 1 s (`TestStoreRestartsIfOnlyItOrOnlyMetaReachesItsAddress`).
- **Limit:** if the address leads to the clone, as when both machines have one IP address, or if the clone has the previous release, it counts as a restart. Its disk is then compared like any other.
  `TestCloneThatTakesTheAddressOfItsOriginalDoesNotRetireIt` is the expected failure. No probe reaches that original, so only its heartbeats could reveal it. Meta would have to wait for three of them, 750 ms, at each restart after a recent
  crash, and an original that has lost its address may send none. That was not built.
- **Test:** `TestCloneOfAnIdleStoreExitsWithoutRetiringItsOriginal` fails without the fix.
- **Cost:** a local connection and one round trip at each start of a store, about 20 ms more within 3 s of a crash, or up to 4 s if meta cannot reach it.
