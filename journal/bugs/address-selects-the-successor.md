# `node remove ADDRESS` selected the healthy successor

- **Found by:** a model-run test of the operator's procedures.
- **Symptom:** an operator who named a replaced store by its address started to drain the new store at that address. No command cancels a drain.
- **Cause:** the lookup of an address skipped replaced nodes.
- **Fix:** `node remove` and `node declare-lost` refuse the address, and print each id with its state. The `range` commands still select the successor.
- **Cost:** the operator must name such a node by its id.
- **Test:** `TestAmbiguousAddressIsRefusedWithBothIDs`.
