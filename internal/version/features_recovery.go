package version

// RecoveryFence covers RecoveryEpochs.fence_ts, the rollback records that it marks, the fields of a recovery window from which `perkv recover
// apply` builds its report, and the displacement of incidents by severity.
var RecoveryFence = newSafetyFix(Version3, "a recovery of ranges reports every transaction that it may have damaged")

// ReservedNodeIDs covers NodeRecord.is_reserved and its command. A recovery of meta that reserves ids activates it.
var ReservedNodeIDs = Feature{Version3}

// UnreportedBackups covers MetaState.unreported_jobs.
var UnreportedBackups = Feature{Version3}
