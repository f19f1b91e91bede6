# Open: a restarted meta member waits for a witness that only a restarted store reaches

- **Found by:** a model's reading of the code, as the limit of [another fix](restarted-member-cannot-reach-a-witness.md).
- **Symptom:** a member is down, and store C reaches only store B. A second member and B restart. Meta has no leader until a link or the first member returns.
- **Cause:** by the code, a store forwards calls only once it serves, and B needs meta for that.
- **Fix:** none yet. A starting store could forward the calls of meta members to the peers that its directory lists.
- **Test:** `TestRestartedMemberReachesAWitnessThroughARestartedStore` is an expected failure.
