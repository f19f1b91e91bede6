# An old response of a down store blocked the vote of a lagging voter

- **Found by:** a new test of [recorded voters](../recorded-voters.md), which timed out in about one of seven runs.
- **Symptom:** a voter missed the growth of its range to five, and two other voters then stayed down. The three running voters elected no leader.
- **Cause:** the stores had once started together, so the voter's last response from a down one said that it was still recovering or waiting. For a candidate with unknown voters, the voter
  queried only such stores again. It never learnt the voters, unless the candidate happened to be one of them.
- **Fix:** it queries the candidate too. The named voters then decide, by the ordinary rule.
- **Test:** `TestLaggingVoterQueriesACandidateBesideAnInconclusiveResponse` fails without the fix.
- **Cost:** one query.
