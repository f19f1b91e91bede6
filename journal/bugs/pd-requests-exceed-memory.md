# Concurrent PD requests took gigabytes in the TiKV front end

- **Found by:** a check of [the budget of TiKV requests](unary-tikv-requests-exceed-memory.md); the record does not say whose.
- **Symptom:** eight look-ups with keys of 100 MiB took 1,572 MiB.
- **Cause:** requests to the PD and etcd services were bounded only singly.
- **Fix:** they share the budget of the unary requests (7c2291b), and took 578 to 640 MiB in three runs. The health service takes at most 16
  KiB.
- **Cost:** a large look-up can get `ResourceExhausted`.
- **Test:** `TestTiKVFrontEndStaysWithinMemoryLimit`, with its concurrent region look-ups.
