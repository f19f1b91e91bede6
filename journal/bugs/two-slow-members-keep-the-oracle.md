# The oracle stayed on one of two slow members, or alternated between them

- **Found by:** a model-run tester, on real processes.
- **Symptom:** two of three meta members had a delay of 50 ms. They transferred the leadership to each other every 0.8 s, and nothing committed for 30 s. If both were cut off from the stores instead, one kept it, and nothing
  committed until the partition ended. The third member was healthy.
- **Cause:** at most a minority could be slow, so one of the two counted as healthy. Each member keeps its own verdicts, and two could disagree on which.
- **Fix:** that limit protects the stores' capacity, but one member leads anyway. All members but one can now be slow if their excess is 25 ms or more. For a smaller one, the successor must have less than half of the
  leader's excess, whether or not it counts as slow. A term lasts 3 s before its leader yields.
  A leader that reaches no store also yields to a member in maintenance, which does not transfer the leadership back.
- **What failed:** the rule for the successor alone. In 2 of 5 runs the verdicts agreed, and the leader was the member that counted as healthy.
- **A review** found two more ways to the same outage. A successor that was cut off within 10 s of its predecessor had a similar excess, which counted as the oracle's load for 30 minutes, in 469ac2b4 too. A load now
  explains at most 100 ms. And the first fix no longer released a member that had recovered, so the leader skipped it. Such a member is now the second choice.
  `TestOracleLeavesEachCutOffMemberInTurn` and `TestSlowLeaderYieldsToAMemberThatHasJustRecovered` failed without these.
- **Cost:** a slow member that wins an election leads for 3 s.
- **Tests:** `TestTwoSlowMembersDoNotExchangeTheOracle`, `TestOracleLeavesTwoMembersThatReachNoStore` and `TestCutOffLeaderYieldsToAMemberInMaintenance`. Each failed without the fix.
