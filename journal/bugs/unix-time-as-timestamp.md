# A Unix time was taken for a timestamp

- **Found by:** a model-run test of the command line.
- **Symptom:** on a new cluster, `get --at $(date +%s)` said "not found", and `backup --at $(date +%s)` succeeded
  without rows.
- **Cause:** as a timestamp, such a number lies in 1970. Only the GC safe point refused it, and that is 0 for the first
  retention.
- **Fix:** `OpenSnapshotAt` and `CreateHold`, and with them the command line and the gateway, refuse a timestamp below
  1/128 of the oracle's. That covers seconds, milliseconds and microseconds; nanoseconds were already refused as a
  future timestamp. The error is `ErrSnapshotTooOld`, as on an older cluster, and names the cause.
- **Cost:** none.
- **Test:** `TestUnixTimeIsRefusedAsTimestamp`.
