# A delayed DeleteRange request deleted rows that were written after its repetition

- **Found by:** a model-run tester, with 1.5 s of delay on one link from a caller to the gateway, and a deadline of 0.5 s.
- **Symptom:** the caller repeated the call as documented, and then committed 10 rows. The first request arrived, and deleted them, in 15 of 15 rounds.
- **Cause:** the gateway took the deletion's bound from the oracle when a request arrived. Each continuation also took a new one.
- **Fix:** the first call deletes nothing, and returns a `resume_key` that holds the bound. A delayed first request is then harmless, and a delayed later one has the old bound.
- **Options:** the gateway cannot tell a delayed request from a new, equal one, so the caller must carry the bound. A required field would break every caller, and an optional one would
  leave the default unsafe. The documented loop over `resume_key` carries it unchanged.
- **What failed:** the first version had no cluster id, and an old gateway took an unbounded deletion's resume key for a key above all rows. A tester saw a success with rows left
  after a promotion, after a restore, and beside an old gateway.
- **Cost:** one more call for each deletion. A caller that ignored `resume_key` now deletes nothing.
- **Test:** `TestDelayedRequestsOfADeletionKeepLaterRows`, `TestResumeKeyOfADeletionIsNoKeyAndNamesItsCluster`.
