// Package backup copies a cluster to an object store, and such a copy into an empty cluster. See docs/backup.md and docs/standby.md.
//
// A base is one snapshot. A continuous backup has several bases and a log, whose objects hold the changes of an interval each.
//
// Invariants of a backup:
//  1. The manifest of a base is written after every data file is durable, so a base with a manifest was whole.
//  2. No byte is used before its checksum is verified.
//  3. The files of a base are in key order and do not overlap.
//  4. A log object holds every change of the interval in its name, so objects that overlap agree. A timestamp is restorable if the
//     log covers the interval from a base to it.
//  5. Expiry deletes only what precedes a base whose files are present.
//  6. The end record reaches each timestamp that has been reported as restorable. No listing proves that the log ends earlier.
//  7. No base spans a recovery, and the log has reached a base before its manifest is written.
//  8. No chain connects objects from before and after a loss of commits that meta has evidence of.
//
// Invariants of a restore:
//  1. A cluster holds MarkerKey from before the first restored row until after the last.
//  2. The marker leaves stageBase only after a snapshot has equalled the base.
//  3. From then on, each snapshot equals the source at the marker's appliedTS, because one transaction changes both. That
//     transaction conflicts with any other change of the marker, which fences a replaced run.
//  4. The oracle has passed a timestamp of the source before the cluster shows its changes.
//  5. Other programs read or write only after the GC safe point has passed the earlier snapshots.
//  6. The marker records the task. A later run finishes that task or fails, unless the operator changes it.
package backup
