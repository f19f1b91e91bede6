# A read ahead of the oracle hid a commit from other reads

- **Found by:** a model's reading of shared look-ups.
- **Symptom:** after a hand-built read with a `read_ts` ahead of the oracle, a valid snapshot missed a commit below its timestamp,
  and so showed part of a transaction. Package client sends no such timestamp.
- **Cause:** a primary answers "does not commit at or before `read_ts`" without a write, which is true only of a timestamp that the
  oracle has issued. Stores do not validate it, and a later reader that joined the pending look-up accepted the answer for its own,
  lower timestamp.
- **Fix:** another reader shares such an answer only up to a timestamp that the primary's store had received before it answered.
  Otherwise it sends its own look-up.
- **First attempt:** the bound of the asking store, which often has no recent timestamp. `TestTX8OrphansCostOneTTLAndFewLookups` then
  counted 287 look-ups, against a limit of 160.
- **Cost:** more look-ups among the readers of one leader-timed lock, if its primary's store has fetched no recent timestamp.
- **Test:** `TestReadAheadOfTheOracleHidesNoCommitFromOtherReads`.
