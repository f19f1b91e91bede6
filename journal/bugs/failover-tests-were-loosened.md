# Two failover tests lost their bound on the slowest call

- **Found by:** a model-run review of the history. 8140701 removed the bound of 2 s, and gave no reason.
- **Fix:** `TestFailoverServesEveryKeyWithinTwoSeconds` and `TestLatencyRecoversWhileReplicasAreRebuilt` have it again. At 4,000
  transfers/s their slowest calls took at most 1.1 and 1.0 s in three runs each.
- **Also:** one run of the first test on 68fe341 reported a row that no transfer had written, at the start key of a range. By reading, its
  own probe had created it, by adding 0 to a hot key that was the start of a scan. The probe now requires the key.
- **Cost:** none.
