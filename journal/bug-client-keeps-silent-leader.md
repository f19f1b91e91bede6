# A client never left a silent leader, or one that denied its handshake

- **Found by:** model-run tests of the Go client and the gateway.
- **Symptom:** reads with a deadline of 500 ms, 6 s apart, failed for as long as a former leader stayed paused. After a store had
  restarted with a foreign certificate, every call on its former ranges failed with `ErrPermissionDenied`.
- **Cause:** the deadline ended each call before the transport had detected the silence, and the transport forgot a failure after 3 s
  without calls. A denied handshake had the code of a denied role, which changes no route. The meta client shared the second mistake.
- **Fix:** a connection remembers silence until the node answers, and routed calls skip it meanwhile. An expired deadline also
  refreshes the route. A denied handshake counts as a lost connection, unless every replica denies it.
- **Related:** a batch waited twice for one silent store, first in the client and then in the new leader. Silence on a store's Raft
  connection now also marks its other connections to that node. In virtual time the batch took 1.30 to 1.45 s in nine runs before,
  and is now bounded by 1.2 s.
- **Limit:** the first call after the fault still fails if its deadline is shorter than the detection, 0.6 to 1 s.
- **Cost:** the first call to a node that was silent and has returned is redirected once while the connection opens.
- **Test:** `TestRareCallsWithShortDeadlinesLeaveAnUnreachableLeader`, `TestClientLeavesAFormerLeaderThatDeniesItsHandshake`,
  `TestHandshakeThatEveryReplicaDeniesFailsTheCall`, `TestBatchWaitsOnceForASilentLeaderOfBothRanges`.
