# `PerkvChangeFeedLagging` could not fire for a blocked or dead consumer

- **Found by:** a model-run tester, on real processes.
- **Symptom:** `perkv_feed_lag_seconds` disappeared 61 s after a consumer's last request. A hold with a TTL of 24 h then expired before `PerkvGarbageCollectionStalled` fired, so the cursor was lost without an alert.
- **Cause:** stores forget a consumer after a minute, and the alert needs a lag of 5 minutes for 10 minutes. The rule also took the minimum over the stores, so one healthy
  `unnamed` consumer hid another on other stores.
- **Fix:** a running feed reports its cursor to its stores every 20 s, which covers a blocked consumer with or without a hold. A feed without an end marks its hold, and meta exports the age of
  such holds as `perkv_meta_feed_lag_seconds`, which covers a dead one. The rule takes the maximum of both. A stale age lasts a minute, which its `for` of 10 minutes ignores.
- **Rejected:** a longer memory in the stores. They cannot tell a dead consumer from a retired one, and a restart would forget it. For the same reason a dead consumer without a hold has no series.
- **A regression of that fix,** found by a model-run review: a gateway's idle `WatchPage` feed kept reporting its old cursor after its consumer had moved to another gateway, so the alert could fire falsely with an `--idle-timeout`
  of several minutes. Such a feed now reports only if it has had a call in the last 20 s. Reporting only during calls would lose the series of a slow consumer that pages through one large batch.
- **Test:** `TestLagOfABlockedConsumerKeepsGrowing`, `TestLagOfADeadConsumerLastsAsLongAsItsHold`, `TestFeedOfWatchPageReportsALagOnlyWhileItHasACaller`, and deploy/prometheus/alerts_test.yml.
- **Cost:** one request for each feed and store every 20 s, and one field in a hold, from cluster version 3.
