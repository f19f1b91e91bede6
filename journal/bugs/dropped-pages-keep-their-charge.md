# Pages that a call had dropped counted against the read budget

- **Found by:** a model-run test of [the front ends' bounds](front-ends-exceed-memory.md), which caused it.
- **Symptom:** `DeleteRange` was charged for pages that it had dropped, and a scan for rows that its transaction had deleted.
- **Cause:** a charge lasted until the end of its call.
- **Fix:** `DeleteRange` is not charged (3caca6c), and a scan releases the pages that it has passed (6ebfee1).
- **Cost:** none recorded.
- **Test:** `TestDeleteRangeMayExceedTheReadBudget`.
