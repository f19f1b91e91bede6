# An init that lost a race reported an absent member

- **Found by:** CI, where `TestRacingInitsCreateOneCluster` failed once under the race detector.
- **Symptom:** of several concurrent `perkv init` calls, one failed with "meta member ... does not answer" or "connection lost: this node has a new
  recovery epoch", instead of "the cluster is already initialized". All members were running.
- **Cause:** a member that joins a cluster presents a new role in its hello, and so closes its outgoing connections. Two calls of `Init` could be in
  flight then: the first founder's probes, whose failure was final, and another founder's request to the first one.
- **Fix:** the first founder repeats failed probes, as the receiver of `Init` already did, and then finds itself in a cluster. The request to the first
  founder is sent by the goroutine that joins the cluster, so the member cannot join before the response. Mapping the lost connection to "already
  initialized" would have been wrong for the winner of the race. All other calls that can overlap a change of the epoch are retried.
- **Cost:** if only the first founder cannot reach a member, `init` fails after 5 s instead of at once.
- **Test:** `TestInitThatLosesRaceReportsExistingCluster`, which shows both errors without the fix.
- **What failed:** the first version probed again at once after the response. The receiver of `Init` then joined, and returned, before the other founders,
  and `TestRemovalThatLosesMajorityIsRefused` failed in 75 of 100 runs. The probes keep their interval.
