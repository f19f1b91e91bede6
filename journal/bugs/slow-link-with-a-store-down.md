# A large value caused repeated elections on a slow link while a store was down

- **Found by:** a model-run test on real processes, with 2 Mbit/s to the only follower.
- **Symptom:** three puts of 1 MB failed after 30 s each, with 234 election timeouts, and the range took no other write meanwhile.
- **Cause:** a partial frame counted as a heartbeat only after slow frames from a second peer, which was down. The sender also closed
  the connection in the middle of the frame: reads that were 250 ms apart each counted as the first after an idle period and got no
  pong, and the silence timeout of 0.6 s was about one round trip of the congested link.
- **Fix:** a partial frame also counts while another peer that shares a group is unreachable or stalled, or if there is no other
  peer. A server sends pongs throughout a partial frame. The silence timeout is at least 12 of the kernel's round trips, up to 2.4 s.
  24 of 24 puts then took 4.3 to 4.4 s.
- **Failed attempts:** with only the pongs or only the longer timeout, 2 of 4 and 2 of 7 runs still had a put that failed after 15 s.
- **Cost:** while a store is down, a leader with a slow link keeps its ranges, even those whose voters are all up. On a link with a
  round trip above 50 ms, a caller detects a silent node later, by up to 1.8 s.
- **Tests:** `TestLargeValueCommitsOverASlowLinkWhileAVoterIsDown`, `TestFrameThatArrivesInBurstsIsNotMistakenForSilence`,
  `TestSilenceTimeoutGrowsWithTheRoundTrip`.
