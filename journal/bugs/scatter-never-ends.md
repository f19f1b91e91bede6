# `SplitRanges` did not return while leaders kept moving

- **Found by:** a run on 60 stores whose health verdicts kept changing. Calls for boundaries that already existed had not returned after 3 minutes.
- **Cause:** a scatter ended after 300 ms without an action in its span, whatever had caused that action. Each change of a verdict evicts leaders, and the scatter then moved them back. Meanwhile
  meta balanced no other span. Tests of the executor showed two relatives: the retries of failing moves overlap for ever, and a leader transfer resets the count of a range's failures.
- **Fix:** a scatter waits for leader transfers only until 10 s, plus 2 ms for each range, after its last replica move. It waits for no range that has failed four times since the scatter began. Ordinary balancing continues afterwards.
- **Rejected:** a limit on the transfers of each range. With thousands of ranges, the evictions would take as long to exhaust it.
- **Test:** the three `TestScatterEndsWhile…` tests each fail without the fix. The run on 60 stores was not repeated.
- **Cost:** a call can return while leaders are still uneven.
