# A follower kept the wrong size of a range after an uneven split

- **Found by:** reading, and then a test.
- **Symptom:** a range with all 8,192 rows of its parent counted 2,048. It took itself for small, and so read every record at each garbage collection that its queue did not cover.
- **Cause:** a split divides the totals evenly, and only a leader, or the receiver of a snapshot, measures a range afterwards.
- **Fix:** a full pass replaces an estimate with what it has read. A low estimate causes such a pass early. A high one delays it, by at most 24 hours, as before.
- **Rejected:** a measurement on every follower after each split, which would triple those reads.
- **Test:** `TestFullPassCorrectsTheTotalsOfAnUnevenSplit` fails without the fix.
- **Cost:** two additions for each version in a pass.
