# Earlier pauses lengthened the oracle's next failover

- **Found by:** a model-run tester, who paused each oracle leader in turn for 4 s, every 6 s, at a light load.
- **Symptom:** the slowest of 50 failovers took 4.9 s.
- **Cause:** two timeouts learned from faults. After two late responses within 15 s, the transport waits up to 4.8 s for a [starved server](../restart-storms.md#saturated-cores), and a pause looks
  the same. A store's timestamps and heartbeats then stayed on the paused leader, although another led. The members' silence limit followed a round trip that includes the mean of rare late
  samples, so one member found the leader unreachable after 1.5 s.
- **Fix:** no failover depends on the transport's timeout. While a call to the leader has had no byte for 0.6 s, the caller queries the other members. Once they name another leader, the pending calls
  fail unless the former one responds within 50 ms. The silence limit follows the 75th percentile of the round trips alone.
- **The same for stores:** meta's report of a silent store ends the calls to it, but arrives only with a timestamp, and covered one lane. A store that needed none waited 1.3 s for a reservation in
  virtual time. An overdue call to a store now requests a timestamp, and the report covers both lanes (`TestEarlierPausesOfAStoreDoNotLengthenTheCallsOfAnIdleNode`, which waits 3 s without that).
- **Not chosen:** forgetting the extension after a second of timely responses. Hosts that stall for 0.5 s every few seconds would lose their connections again.
- **Result:** 25 pauses on real processes, with both builds at the same time on overloaded cores: the slowest call took 7.3 s before, with 14 pauses above 2 s, and 1.5 s after. In virtual time: 3.7 s
  in 20 pauses, and 0.95 s in 30.
- **Cost:** up to ten queries a second from each caller to each follower while the leader is silent, and as many timestamp requests for each silent store. No timeout is shorter.
- **Tests:** `TestEarlierPausesOfTheLeaderDoNotDelayItsReplacement` took 4.8 s without the fix. `TestRepeatedPausesOfAPeerDoNotExtendItsSilenceLimit` fails without it too.
