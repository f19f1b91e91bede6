# `node remove` of a store that had just died left ranges unavailable

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** two stores crashed together, one restarted, and the other was removed 1 s later. Half of the ranges kept waiting for it, and
  `--wait` neither returned nor named `declare-lost`.
- **Cause:** a removal declares only a store lost that is recorded as down, which takes 3 s.
- **Fix:** meta first waits until the store sends a heartbeat or is recorded as down. For a store that dies later, `--wait` prints the problem that names
  `declare-lost`.
- **Cost:** the request takes about one heartbeat longer, and up to about 3 s for a store that has just died. Not measured.
- **Reverted,** with its test: a removal that ends the wait [loses commits](removal-gives-up-a-disk.md).
