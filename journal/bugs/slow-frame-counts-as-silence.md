# Large entries never crossed a slow link between stores

- **Found by:** a model-run simulation.
- **Symptom:** a follower behind a link of 256 KiB/s never caught up on entries of 1 MiB. With 20 Mbit/s between all stores, a
  value of 4 MiB did not commit in a minute, and its range went through 65 terms.
- **Cause:** heartbeats wait behind a frame, so a frame that takes over 0.8 s made its sender silent. The receiver fenced the
  sender, and then discarded that frame and each retransmission. If every link was slow, each leader was replaced before its entry
  arrived.
- **Fix:** the transport reports partial frames. A node does not fence a peer whose frame is arriving. Once the frames of two
  peers have been slow within 30 s, a partial frame counts as a heartbeat, and the leader is told to wait for the answer. In
  virtual time the follower now needs 24 s for 6 MiB, and the value commits in 2.4 s after one election.
- **Rejected:** counting every partial frame as a heartbeat. A leader whose own link is slow would then keep its ranges.
- **Cost:** one more field in the Raft heartbeat. A single slow follower still counts as unreachable during each slow frame.
- **Tests:** `TestFollowerCatchesUpOnEntriesThatTakeSecondsToArrive`, `TestLargeValueCommitsWhenEveryLinkBetweenStoresIsSlow`.
