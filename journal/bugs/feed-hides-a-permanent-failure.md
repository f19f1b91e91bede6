# A feed that could not deliver waited for ever, or returned empty pages

- **Found by:** model-run tests of the change feed and of the disaster procedures, on real processes.
- **Symptom:** after a promotion, `WatchChanges` and `perkv watch` yielded neither a batch nor an error, and `WatchPage` returned status 200 with
  the same cursor in 15 of 15 calls. A partitioned gateway did the same while the consumer's hold expired, so the consumer never changed its gateway.
- **Cause:** the rejection of a replaced cluster has a transient code, which ends other calls at their deadline; a feed has none. The gateway
  turned every timeout into an empty page, and could not tell a backlog from a failure.
- **Fix:** a `feed.Monitor` records what the feed waits for. It ends the feed once the client rejects its cluster, or meta's addresses have
  belonged to another cluster for 5 s. The gateway fails a call that times out while meta or a range has kept the feed waiting for 5 s, which no
  failover takes, and keeps the feed for the repetition. `perkv watch`, which may read a fenced cluster, prints the remaining commits and then fails.
  A permanent code for the rejection was not chosen: commits rely on its present one to know that nothing was sent.
- **Limit:** a Go feed still waits through an outage, as documented. A wait for the primary of a lock yields empty pages, because the gateway cannot
  tell it from the resolution of a large commit.
- **Cost:** a gateway's consumer sees `UNAVAILABLE` during an outage of over 5 s, and must repeat its request.
- **Test:** `TestWatchEndsOnceItsClusterIsReplaced`, `TestFeedThatCannotDeliverFailsWithItsCause`, `TestCallThatCannotRenewItsHoldFails`,
  `TestWatchOfAFencedPrimaryPrintsItsCommitsAndFails`. `TestFailoverIsNoErrorOfAFeed` guards the other side.
