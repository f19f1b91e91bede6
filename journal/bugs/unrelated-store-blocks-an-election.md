# An absent store without replicas blocked the election of a live majority

- **Found by:** a model-run tester, on real processes, in two forms. Random restarts showed it too.
- **Symptom:** a voter missed a move, and restarted while it awaited a store that had no replica of the range. The range had no leader, in one form although all three voters ran.
- **Cause:** while any peer was awaited, the voter rejected every candidate with a newer membership, even one that a response had named. Its own responses omitted the range to the
  new voter, which took that for no response, and suspended itself.
- **Fix:** the named voters decide, by the ordinary rule; if none are named, the candidate is queried. A query lists the sender's memberships that the receiver has not confirmed,
  and a receiver that lags behind them reports those groups too.
- **Test:** `TestAbsentStoreWithoutReplicasBlocksNoVoteForNewerVoters` fails without the first change. `TestAbsentStoreWithoutReplicasSuspendsNoVoterBesideALaggingOne` needs both once the third voter is stopped.
- **Cost:** none.
