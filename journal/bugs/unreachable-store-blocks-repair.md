# An unreachable store counted as up, and blocked repairs

- **Found:** by model-run tests on real processes.
- **Symptom:** an added store with a closed port was `up` and healthy. As the emptiest store it was the target of every repair and
  drain, which never finished. A voter that reached only meta was never repaired.
- **Cause:** meta judged a store by its own heartbeats, and recorded a failed copy only for the range.
- **Fix:** the meta leader dials each store once a second, and stores report the peers with which they exchange no frames. They keep
  monitoring such a peer without a shared range, so the evidence lasts as long as the fault. No range is copied to a store that fails
  the probe or that its leader cannot reach, and a repeated repair prefers another target. A store that reaches no peer is
  `unreachable`, answers 503, and is repaired after the repair delay. `status` names each broken link.
- **Cost:** one call a second from the meta leader to each store. A new store receives replicas only after its first probe, up to
  100 ms later.
- **Tests:** `TestRepairAvoidsAnUnreachableEmptyStore`, `TestDrainAvoidsAnUnreachableEmptyStore`,
  `TestStoreThatFailsProbesDoesNotPermitARemoval`, `TestVoterThatReachesOnlyMetaIsReportedAndRepaired`,
  `TestBrokenLinkIsReportedAndIsolatesNoStore`, `TestRepairPrefersATargetThatHasNotFailed`.
