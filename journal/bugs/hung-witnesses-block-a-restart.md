# Two hung store disks kept a restarted meta member from voting

- **Found by:** a model-run test of real processes, in 2 of 2 runs. The fix of [a second vote](forgotten-vote.md) had caused it.
- **Symptom:** a member was down, and two of six stores had frozen file systems. After a second member's restart, meta had no leader.
- **Cause:** that member waited until all witnesses but one had saved its new incarnation.
- **Fix:** a quorum of the witnesses suffices too. Every later start consults an intact store of each quorum, as it does for an acknowledged entry.
- **Cost:** none.
- **Test:** `TestMemberRestartsBesideAQuorumOfWitnessesThatCanWrite`.
