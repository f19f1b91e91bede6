# A restarted voter without a replica never voted beside a lost voter

- **Found by:** the [restart search](../restart-search.md), seed 393 of `range-second-crash`, in about 1 of 12 runs.
- **Symptom:** two of five voters had missed a split and restarted, and a third was lost. The two holders elected no leader, although every store ran.
- **Cause:** the vote request created an uninitialized replica, which learnt the voters from a response, and was suspended among them for lack of promises. Only a replica with its own voters skipped terms and requested promises.
- **Fix:** a vote request that this suspension drops makes the replica do both, with the reported voters. The rule for its vote is unchanged.
- **Test:** `TestRestartedVotersWithoutAReplicaVoteBesideALostVoter` fails without the fix. The seed passed 60 runs with it.
- **Cost:** none.
