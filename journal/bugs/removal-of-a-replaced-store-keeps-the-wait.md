# `node remove` of a replaced store did not end the wait for it

- **Found by:** model-run tests of the core and of the operator's tools.
- **Symptom:** all stores crashed, and one returned on an empty disk. `node remove` of its former id succeeded, the range stayed unavailable, and `--wait`
  did not return.
- **Cause:** the removal declared only a draining store lost, and a replaced store never drains.
- **Fix:** it declares any store lost that is down and not yet removed.
- **Cost:** none.
- **Reverted,** with its test: a removal that ends the wait [loses commits](removal-gives-up-a-disk.md).
