# A crash inside the rebuild of meta lost the survivor's holds

- **Found by:** a model's reading of `perkv recover meta`, and then reproduced in virtual time.
- **Symptom:** the only surviving member lost power while the command founded the new group on it. The repeated command found no state, recovered meta from the stores, and lost every hold.
- **Cause:** the member retired its node id before it had stored the recovered state. The former state was still on its disk, but only a running id reported one.
- **Fix:** the founder first saves its newest state beside the former id's data, and reports that while it has no other. The file is deleted with that data.
- **Test:** `TestPowerLossInsideTheRebuildOfMetaKeepsTheSurvivorsHolds` cuts the power at every other write. Without the fix, 6 of its 18 cases failed.
- **Cost:** one more file during a recovery, which an earlier release ignores.
