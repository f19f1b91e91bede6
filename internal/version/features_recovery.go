package version

// RecoveryFence covers RecoveryEpochs.fence_ts, the rollback records that it marks, the fields of a recovery window from which `perkv recover
// apply` builds its report, and the displacement of incidents by severity.
var RecoveryFence = newSafetyFix(Version3, "a recovery of ranges reports every transaction that it may have damaged")
