# An unavailable range kept a recovered one from serving TiKV clients

- **Found by:** a model's review of [the limit on waiting commands](unavailable-range-blocks-tikv-stream.md), and a model-run test
  of the front end, in which the delay was up to 29 s.
- **Symptom:** two ranges failed and one recovered, but its reads still got "no replica of the range has answered".
- **Cause:** a range counts as failing until a command succeeds on it, and the commands of the other range held all 128 slots.
- **Fix:** a range without a waiting command always gets one.
- **Cost:** one more retrying command for each unavailable range.
- **Test:** `TestRecoveredRangeServesWhileAnotherHoldsEveryProbe`.
