# A healed loss of large packets blocked leadership handovers for 5 min

- **Found by:** a model-run test of the fix in [leader-without-replication-keeps-its-ranges.md](leader-without-replication-keeps-its-ranges.md),
  which had caused it.
- **Symptom:** all stores lost large packets for 20 s. After the links had healed, one store was cut off from meta, and its ranges committed
  nothing for the 40 s observed, instead of 1.9 s. A leader with a full disk kept its ranges too.
- **Cause:** a leader that had stepped down refused transfers by reporting a slow disk. Every rule that looks for a healthy peer then found none.
- **Fix:** the heartbeat has a separate flag. Requested transfers and the order of campaigns honor it. A leader with a fault prefers a
  successor without the flag, and otherwise takes one with it.
- **Cost:** one heartbeat field in wire 3. If the only successor still loses packets, the range stops for another 10 s.
- **Test:** `TestFormerStuckLeadersSucceedALeaderWithoutMeta`.
