# A client never left a silent leader

- **Found by:** model-run tests of the Go client and the gateway.
- **Symptom:** reads with a deadline of 500 ms, 6 s apart, failed for as long as a former leader stayed paused.
- **Cause:** the deadline ended each call before the transport had detected the silence, and the transport forgot a failure after 3 s
  without calls.
- **Fix:** a connection remembers silence until the node answers, and routed calls skip it meanwhile. An expired deadline also refreshes the
  route.
- **Related:** a batch waited twice for one silent store, first in the client and then in the new leader. Silence on a store's Raft
  connection now also marks its other connections to that node. In virtual time the batch took 1.30 to 1.45 s in nine runs before,
  and is now bounded by 1.2 s.
- **Limit:** the first call after the fault still fails if its deadline is shorter than the detection, 0.6 to 1 s.
- **Cost:** the first call to a node that was silent and has returned is redirected once while the connection opens.
- **Test:** `TestRareCallsWithShortDeadlinesLeaveAnUnreachableLeader`, `TestBatchWaitsOnceForASilentLeaderOfBothRanges`.
