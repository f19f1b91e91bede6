package state

import (
	"cmp"
	"slices"

	"github.com/perkv/perkv/internal/incident"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const maxBackupCount = 16

// recordBackup applies request. Only progress renews the hold, so a backup that cannot upload stops holding back GC after the TTL,
// however often it is restarted.
func (d Draft) recordBackup(request *pb.ReportBackupRequest) error {
	record := request.Record.CloneVT()
	var others, replaced []*pb.BackupRecord
	for _, existing := range d.Backups {
		switch {
		case existing.BackupId != record.BackupId && existing.Location != record.Location:
			others = append(others, existing)
		case existing.BackupId != record.BackupId && !request.IsRemoval && d.IsActive(version.BackupIdentity):
			return kv.NewError(pb.Code_CODE_KEY_EXISTS, "the cluster has another continuous backup to %s: give this one another path, or "+
				"end the other with `perkv backup --unregister`", existing.Location)
		case existing.RunTs > record.RunTs:
			return kv.NewError(pb.Code_CODE_KEY_EXISTS, "another process has taken over the backup to %s", existing.Location)
		default:
			replaced = append(replaced, existing)
		}
	}
	isUnreported := len(replaced) == 0 && d.UnreportedJobs.GetBackupCount() > 0
	switch {
	case request.IsRemoval && len(replaced) == 0 && !isUnreported:
		return kv.NewError(pb.Code_CODE_NOT_FOUND, "the cluster has no continuous backup to %s: `perkv status` lists the locations", record.Location)
	case len(others) >= maxBackupCount:
		return kv.NewError(pb.Code_CODE_TOO_LARGE, "the cluster has %d continuous backups, which is the limit: remove one with "+
			"`perkv backup --unregister`", maxBackupCount)
	}
	if isUnreported {
		d.UnreportedJobs = &pb.BackupJobs{BackupCount: d.UnreportedJobs.BackupCount - 1, HasRestore: d.UnreportedJobs.HasRestore}
	}
	previous := &pb.BackupRecord{ProgressUptimeMs: d.UptimeMs}
	for _, existing := range replaced {
		if existing.BackupId == record.BackupId && !request.IsRemoval {
			previous = existing
		} else {
			d.deleteHold(kv.BackupHoldPrefix + existing.BackupId)
		}
	}
	if d.Backups = others; request.IsRemoval {
		return nil
	}
	if record.CursorTs > previous.CursorTs {
		// The backup learns from its feed that the safe point has passed its cursor.
		_ = d.setHold(&pb.HoldRecord{Name: kv.BackupHoldPrefix + record.BackupId, Timestamp: record.CursorTs, ExpiryUptimeMs: d.UptimeMs + request.HoldTtlMs})
	}
	if record.ProgressUptimeMs = previous.ProgressUptimeMs; record.RestorableTs > previous.RestorableTs {
		record.ProgressUptimeMs = d.UptimeMs
	}
	record.CursorTs = max(record.CursorTs, previous.CursorTs)
	d.Backups = append(others, record)
	slices.SortFunc(d.Backups, func(a, b *pb.BackupRecord) int { return cmp.Compare(a.Location, b.Location) })
	return nil
}

// FindLastWriteLoss returns the id of the last incident that may have lost writes outside a recovery, or 0.
func (s State) FindLastWriteLoss() uint64 {
	for _, recorded := range slices.Backward(s.Incidents) {
		if incident.MayLoseWrites(recorded) {
			return recorded.Id
		}
	}
	return 0
}

// CheckBackupAttestation returns CODE_SNAPSHOT_TOO_OLD if the cluster may have lost commits since it issued the attestation of request.
// A recovery of meta loses the records, but no commit.
func (s State) CheckBackupAttestation(request *pb.ReportBackupRequest) error {
	attested := request.Attestation
	if attested.GetCursorTs() == 0 || s.GetEpochs().GetMetaEpoch() > attested.MetaEpoch {
		return nil
	}
	if !slices.ContainsFunc(s.Backups, func(record *pb.BackupRecord) bool {
		return record.BackupId == request.Record.BackupId && record.CursorTs >= attested.CursorTs
	}) {
		return kv.NewError(pb.Code_CODE_SNAPSHOT_TOO_OLD, "meta lacks the report of cursor_ts=%d, which it has acknowledged: it runs on "+
			"older disks, or the backup was unregistered", attested.CursorTs)
	}
	if incidentID := s.FindLastWriteLoss(); incidentID > attested.IncidentId {
		return kv.NewError(pb.Code_CODE_SNAPSHOT_TOO_OLD, "see incident %d of `perkv incident list`", incidentID)
	}
	return nil
}

// recordRestore applies report, unless a later run or phase has been reported.
func (d Draft) recordRestore(report *pb.RestoreRecord) {
	previous, stateOrder := d.Restore, kv.CompareRestoreStates(report.State, d.Restore.GetState())
	if cmp.Or(stateOrder, cmp.Compare(report.RunTs, previous.GetRunTs()), cmp.Compare(report.AppliedTs, previous.GetAppliedTs())) < 0 {
		return
	}
	if d.UnreportedJobs.GetHasRestore() {
		d.UnreportedJobs = &pb.BackupJobs{BackupCount: d.UnreportedJobs.BackupCount}
	}
	d.Restore = report.CloneVT()
	d.Restore.Location = cmp.Or(report.Location, previous.GetLocation())
	d.Restore.ReportUptimeMs, d.Restore.ProgressUptimeMs = d.UptimeMs, previous.GetProgressUptimeMs()
	if stateOrder > 0 || report.AppliedTs > previous.GetAppliedTs() {
		d.Restore.ProgressUptimeMs = d.UptimeMs
	}
}

// countBackupJobs includes the unreported ones. It returns nil if there is none.
func (s State) countBackupJobs() *pb.BackupJobs {
	jobs := &pb.BackupJobs{
		BackupCount: uint32(len(s.Backups)) + s.UnreportedJobs.GetBackupCount(), HasRestore: s.hasRunningRestore() || s.UnreportedJobs.GetHasRestore(),
	}
	if jobs.SizeVT() == 0 {
		return nil
	}
	return jobs
}

func (s State) hasRunningRestore() bool {
	phase := s.Restore.GetState().GetPhase()
	return phase == pb.RestorePhase_RESTORE_PHASE_LOADING || phase == pb.RestorePhase_RESTORE_PHASE_STANDBY
}

// recordUnreportedJobs keeps those of expected, which may be nil, for which d has no record.
func (d Draft) recordUnreportedJobs(expected *pb.BackupJobs) {
	d.UnreportedJobs = &pb.BackupJobs{
		BackupCount: expected.GetBackupCount() - min(expected.GetBackupCount(), uint32(len(d.Backups))),
		HasRestore:  expected.GetHasRestore() && !d.hasRunningRestore(),
	}
}
