# A gateway's feed that waited for a lock returned empty pages

- **Found by:** a model's review of the errors of a stalled feed.
- **Symptom:** the span of a feed was available, and had an orphaned lock whose primary was not. `WatchPage` repeated its cursor with status 200 for the whole outage.
- **Cause:** a store gives up the wait for locks after 1 s, and returns the span without an error, so that the next request continues. The client took each such response for progress.
- **Fix:** the response names the first blocking lock. If the same one has blocked a span for 5 s, the feed counts as stalled, and the error names the key and its primary. A plain error of the store would also have
  failed a feed that resolves the many locks of a large commit, whose first lock changes with each request.
- **Cost:** an optional field. A store of the previous release omits it.
- **Test:** `TestFeedThatWaitsForAnUnavailablePrimaryFailsWithItsCause`.
