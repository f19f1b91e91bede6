# Open: `PerkvChangeFeedLagging` cannot fire for a blocked or dead consumer

- **Found by:** a model-run tester, on real processes.
- **Symptom:** `perkv_feed_lag_seconds` disappears 61 s after a consumer's last request. A hold with a TTL of 24 h then expires before `PerkvGarbageCollectionStalled` fires, so the cursor is lost without an alert.
- **Cause:** stores forget a consumer after a minute, and the alert needs a lag of 5 minutes for 10 minutes.
- **Fix:** none yet. The lag of a named consumer should follow from its hold, which meta would have to tell from the hold of a report.
- **Test:** `TestLagOfABlockedConsumerKeepsGrowing` is an expected failure.
