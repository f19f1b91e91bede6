# The TiKV front end refused the PD client's largest batches of timestamps

- **Found by:** a model's review of the TiKV front end; a hand-built request then reproduced it.
- **Symptom:** a `Tso` request for 20,000 timestamps failed its stream with `InvalidArgument`.
- **Cause:** the limit was 16,384, and the PD client merges up to 20,000 concurrent calls.
- **Fix:** the limit of one oracle request is 32,768.
- **Cost:** none.
- **Test:** `TestLargestTimestampBatchOfThePDClientIsServed`.
