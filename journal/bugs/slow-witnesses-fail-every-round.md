# Stores with syncs of 250 ms stopped the oracle while a member was down

- **Found by:** a model-run test of the [witnesses](old-meta-disk-votes.md), which caused it.
- **Symptom:** no timestamp was issued.
- **Cause:** a witness call takes two syncs, and had a timeout of 400 ms.
- **Fix:** a call has 10 s.
- **Cost:** a [hung witness](hung-witness-blocks-the-others.md) could hold a round for that long, which is fixed too.
- **Test:** `TestSlowWitnessesStopNoRequest`.
