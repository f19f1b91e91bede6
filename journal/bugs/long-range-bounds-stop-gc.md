# Long range bounds stopped GC

- **Found:** by a model-run test on real processes.
- **Symptom:** with 12,000 ranges and bounds of 4 KiB, the safe point stayed constant.
- **Cause:** one heartbeat carried all settled spans, and exceeded the message limit.
- **Fix:** spans are sent in pages of 2 MiB, and a new scan does not restart an unfinished series.
- **Cost:** none known.
- **Tests:** `TestSpansWithLongBoundsAreSentInPages`.
