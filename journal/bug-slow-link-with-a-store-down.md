# A large value caused repeated elections on a slow link while a store was down

- **Found by:** a model-run test on real processes, with 2 Mbit/s to the only follower.
- **Symptom:** three puts of 1 MB failed after 30 s each, with 234 election timeouts, and the range took no other write meanwhile.
- **Cause:** a partial frame counted as a heartbeat only after slow frames from a second peer, which was down.
- **Fix:** it also counts while another peer that shares a group is unreachable or stalled, or if there is no other peer.
- **Cost:** while a store is down, a leader with a slow link keeps its ranges, even those whose voters are all up.
- **Test:** `TestLargeValueCommitsOverASlowLinkWhileAVoterIsDown`.
