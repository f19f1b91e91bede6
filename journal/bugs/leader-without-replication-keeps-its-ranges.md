# A leader whose entries reached no follower kept its ranges

- **Found by:** a model-run test on real processes, with a wrong MTU on the links to two of three stores.
- **Symptom:** the third store's ranges took no write, although either other store could have led them.
- **Cause:** heartbeats still arrived, so no follower campaigned and the leader did not step down.
- **Fix:** a leader steps down once stuck followers have blocked every commit for 10 samples, if the other voters are a quorum. It
  does not campaign for 10 s, and its store refuses transfers for 5 min. A stuck follower gets entries for 0.5 s of every 4 s.
- **Failed attempt:** stepping down alone. On TCP each retransmission blocked its connection for 0.6 s, so the followers lost each
  other's votes and the former leader won again: in 3 of 9 runs a range was still unavailable after 30 s. With the pause, every
  range served within 21 s in 8 of 9 runs, and after 34 s in the other.
- **Cost:** a stuck follower resumes up to 3.5 s later after its link heals. If the fault outlasts the 5 min, balancing can return
  ranges to the store, which stops them for another 10 s.
- **Tests:** `TestLeaderWhoseEntriesReachNoFollowerStepsDown`, `TestRetransmissionsToAStuckFollowerPause`.
