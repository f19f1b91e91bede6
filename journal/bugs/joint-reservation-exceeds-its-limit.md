# Valid large batches failed with `ErrInvalidArgument`

- **Found by:** a model-run test of [the joint request for a home's large batches](large-batches-of-one-home-request-each-key.md), which caused it. No release has it.
- **Symptom:** 4,792 of 6,908 overlapping batches with one payer and 600 to 1,000 keys failed, without any fault. The sums stayed correct.
- **Cause:** the keys were grouped by priority, which several batches can share. A request then had more than 1,024 keys.
- **Fix:** they are grouped by their oldest batch.
- **Cost:** one more search of the home's members for each such key; not measured.
- **Test:** `TestLargeBatchesOfOnePriorityStayWithinTheLimitOfAReservation`, which failed in 6 of 8 runs without the fix.
