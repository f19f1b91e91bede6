# Pre-votes that crossed late split the vote

- **Found by:** zone faults in virtual time, in which every fifth node stalls for 20 to 120 ms at a time, for over half of the time. The hosts of the 60 stores take as much from some of them.
- **Symptom:** ranges whose two survivors both stalled had no leader for 0.8 to 1.1 s after the detection, and calls took 1.9 s.
- **Cause:** of two pre-votes that cross, only one is granted, but a candidate applied that rule for only two ticks. The turns are two ticks apart, so a stall of 0.2 s let both campaign and both grant. Each split
  vote costs at least 0.4 s.
- **Fix:** the rule holds throughout a replica's first two campaigns. One that withholds its grant from a later candidate repeats its own pre-vote at once, since the other may have lost it.
- **Cost:** with five voters and a partial partition, a candidate without a quorum can withhold its grant from two more pre-votes.
- **Test:** `TestPreVotesThatCrossLateElectALeaderInOneTerm`, which fails in 10 of 10 runs without the fix.
