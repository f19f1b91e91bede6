# Behind a balancer, a `WatchPage` consumer with a backlog got only empty pages

- **Found by:** a model-run tester, on real processes, with two gateways that got requests in turn.
- **Symptom:** beside a few idle consumers, one with a backlog of 4 million rows received nothing in 60 s. Alone, it received one page in each 11 s.
- **Cause:** each request of a balanced consumer missed its gateway's parked feed, and opened another. The idle consumers thus filled the table, which dropped the least recently used feed: the one that was still sorting.
  And after each page, the other gateway read the whole backlog again, because a feed could move only within one commit.
- **Fix:** a full table first drops feeds without a backlog. A parked feed moves forward to any cursor within the interval that it is reading or has sorted.
- **What needed care:** a new feed rejects a cursor of another cluster, or within the window of a recovery, and a moved one would not. The gateway therefore first reads the empty interval at that cursor, and otherwise opens a new feed, which reports the error.
  The reverse also happens: the consumer's hold moves on, so GC can pass the cursor of a feed that is still reading. If a feed fails before it reaches the requested cursor, the call opens another.
- **A review** found a regression: a second caller without a hold, which asked for the last 30 s of the same span, moved the feed past the backlog, so it was read again for each page. A feed without a hold now
  skips at most half of its backlog's time, or a second (`TestCallerWithARecentCursorTakesNoBacklogOfAnother`). A cursor in the first half can still move it, which distinct hold names prevent.
- **Rejected:** dropping superseded feeds first. Consumers of one span without a hold look alike, so an idle one would supersede the backlog.
- **Result:** the tester's case received 3.6 of its 4 million changes in 90 s, in one run on three busy cores.
- **Cost:** one empty read for each such move.
- **Test:** `TestIdleConsumersDisplaceNoFeedThatIsStillReading`, `TestBalancedConsumerReceivesItsBacklogFromOneRead`, `TestFeedMovesToNoCursorThatGCHasPassed`, `TestFeedWhoseFirstCursorHasExpiredFailsNoLaterCursor`.
