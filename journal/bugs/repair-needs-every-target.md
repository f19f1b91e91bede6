# Ranges with five replicas were not repaired after successive losses

- **Found by:** a model's reading of the planner, and then tests in virtual time.
- **Symptom:** on five stores, three disks were lost before the first repairs had finished, and the ranges stayed at three
  replicas. Likewise, a new disk received no replica while another store was down.
- **Cause:** a repair replaced every lost voter or none. It could use at most two provisional stores, and each of them stayed
  provisional while another blocked range listed its predecessor.
- **Fix:** a repair that finds too few targets uses any provisional store, provided that every range is available: no predecessor
  is needed then. Otherwise it replaces as many lost voters as it can, replaced ids first.
- **Cost:** after such a repair, the original disks of failed mounts must return one at a time, as they must once their ids are
  removed.
- **Tests:** `TestSuccessorsOfThreeLostDisksDoNotBlockEachOther`, `TestOneOfTwoLostVotersIsRepairedIfThereIsOneTarget`.
