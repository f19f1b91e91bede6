# A slow store kept its leaders because another had just recovered

**Found by** a run on 60 machines, while [timing the waits](../network-waits.md).

**Symptom.** A store whose host took 55% of its CPU time needed 200 ms for a prewrite, and led about a hundred ranges for three minutes without a verdict. Seven stores with 2 to 4 ms of jitter were
`slow` meanwhile. Up to 3% of the cluster's calls failed.

**Cause.** Meta attributes a delay to the load if it appears within 10 s after another store has lost its leaders and recovered. It then tolerates twice that store's delay for 30 minutes. Among 60 stores on
shared hosts, some store has nearly always just recovered. The rule already excluded large clusters for jitter, but not for the other causes. The log has no line for a tolerance, so this is inferred: the
store had its first verdict at a delay of 564 ms, after another had had verdicts at 116 and 293 ms.

**Fix.** The rule applies only among up to seven nodes, for every cause.

**Cost.** In a larger cluster, a hot range that delays whichever store leads it, without using its CPUs, moves 19 times in the first 50 minutes instead of twice. The holds double, so that slows to once in about 6 minutes.

**Test.** The last two scripts of `internal/health/testdata/oscillation`.
