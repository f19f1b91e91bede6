package meta

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/state"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	maxBackupReportSize = 8 << 10
	// maxBackupLagMs is the lag at which a backup or a standby counts as a problem.
	maxBackupLagMs = 60_000
)

func (l *leader) receiveBackupReport(ctx context.Context, request *pb.ReportBackupRequest, response *pb.BackupAttestation) error {
	if err := l.checkBackupReport(request.Record.GetRunTs(), request.SizeVT()); err != nil {
		return err
	}
	current := l.getState()
	response.ClusterVersion = uint32(current.GetVersion().Active)
	if err := current.CheckBackupAttestation(request); err != nil {
		// The state of a deposed leader may lack the attested report. This leader's state has every report that it has confirmed.
		return cmp.Or(waitForCallback(ctx, l.ConfirmLeadership), err)
	} else if request.IsCheckOnly {
		return nil
	}
	response.CursorTs, response.MetaEpoch, response.IncidentId = request.Record.CursorTs, current.GetEpochs().GetMetaEpoch(), current.FindLastWriteLoss()
	request.Attestation = nil
	request.HoldTtlMs = min(request.HoldTtlMs, maxDurationMs)
	return l.proposeCommand(ctx, &pb.MetaCommand{Command: &pb.MetaCommand_ReportBackup{ReportBackup: request}})
}

func (l *leader) receiveRestoreReport(ctx context.Context, request *pb.RestoreRecord, _ *pb.Empty) error {
	if err := l.checkBackupReport(request.RunTs, request.SizeVT()); err != nil {
		return err
	}
	return l.proposeCommand(ctx, &pb.MetaCommand{Command: &pb.MetaCommand_ReportRestore{ReportRestore: request}})
}

func (l *leader) recordLineage(ctx context.Context, request *pb.Lineage, _ *pb.Empty) error {
	switch current := l.getState(); {
	case !current.IsActive(version.ContinuousBackup):
		return newRejection("a promotion needs a finalized upgrade: upgrade every node, and then run `perkv upgrade finalize`")
	case len(request.ReplacedClusterIds) > kv.MaxReplacedClusterCount:
		return newRejection("replaced_cluster_ids has %d ids: expected at most %d", len(request.ReplacedClusterIds), kv.MaxReplacedClusterCount)
	case request.TimestampBand > kv.MaxBand, request.TimestampBand != kv.OriginalBand && !current.IsActive(version.TimestampBands):
		return newRejection("timestamp_band=%d: expected at most %d, in a finalized cluster", request.TimestampBand, kv.MaxBand)
	case request.SuccessorClusterId == current.Genesis.ClusterId || slices.Contains(request.ReplacedClusterIds, current.Genesis.ClusterId):
		return newRejection("cluster %016x cannot replace itself", current.Genesis.ClusterId)
	}
	return l.proposeCommand(ctx, &pb.MetaCommand{Command: &pb.MetaCommand_RecordLineage{RecordLineage: request}})
}

func (l *leader) checkBackupReport(runTS kv.Timestamp, size int) error {
	switch current := l.getState(); {
	case !current.IsActive(version.ContinuousBackup):
		return newRejection("continuous backups need a finalized upgrade: upgrade every node, and then run `perkv upgrade finalize`")
	case runTS == 0 || runTS > current.OracleBound:
		return newRejection("run_ts=%d: expected a timestamp from the oracle", runTS)
	case size > maxBackupReportSize:
		return newRejection("the report has %d bytes: expected at most %d", size, maxBackupReportSize)
	}
	return nil
}

// computeLagMs returns the age of ts, which may be 0. An oracle that is ahead of its clock advances at half speed, so the age is at least the
// uptime since ts last rose.
func (l *leader) computeLagMs(ts kv.Timestamp, progressUptimeMs uint64) uint64 {
	uptimeMs := l.clock.readUptimeMs()
	lagMs := uptimeMs - min(uptimeMs, progressUptimeMs)
	if ts == 0 {
		return lagMs
	}
	return max(lagMs, uint64(max(kv.GetTime(l.oracle.GetLastTimestamp()).Sub(kv.GetTime(ts)).Milliseconds(), 0)))
}

// listBackups returns the backups of current with their lags.
func (l *leader) listBackups(current state.State) (records []*pb.BackupRecord) {
	for _, record := range current.Backups {
		record = record.CloneVT()
		record.UptimeMs = l.clock.readUptimeMs()
		record.LagMs, records = l.computeLagMs(record.RestorableTs, record.ProgressUptimeMs), append(records, record)
	}
	return records
}

// describeRestore returns the restore of current with its lag, or nil.
func (l *leader) describeRestore(current state.State) *pb.RestoreRecord {
	record := current.Restore.CloneVT()
	if record == nil {
		return nil
	}
	if record.ReportAgeMs = l.computeLagMs(0, record.ReportUptimeMs); record.State.GetPhase() == pb.RestorePhase_RESTORE_PHASE_STANDBY {
		record.LagMs = l.computeLagMs(record.AppliedTs, record.ProgressUptimeMs)
	}
	return record
}

func (b statusBuilder) addBackups(backups []*pb.BackupRecord, restore *pb.RestoreRecord) {
	b.Backups, b.Restore, b.Lineage = backups, restore, b.current.Lineage
	if successorID := b.Lineage.GetSuccessorClusterId(); successorID != 0 {
		b.addProblem("`perkv promote` has replaced this cluster with cluster %016x, so it serves no application: point them at that cluster", successorID)
	}
	if count := b.current.UnreportedJobs.GetBackupCount(); count > 0 {
		b.addProblem("%d continuous backups have not reported since `perkv recover meta`: run `perkv backup --follow` again, or end each with "+
			"`perkv backup --unregister`", count)
	}
	if b.current.UnreportedJobs.GetHasRestore() {
		b.addProblem("this cluster is a standby or an unfinished restore, which has not reported since `perkv recover meta`: run `perkv restore` again")
	}
	formatLag := func(lagMs uint64) time.Duration { return time.Duration(lagMs/1000) * time.Second }
	for _, record := range backups {
		if record.LagMs >= maxBackupLagMs {
			b.addProblem("the backup to %s lags by %s: %s", record.Location, formatLag(record.LagMs), cmp.Or(record.Failure,
				"run `perkv backup --follow` again unless it is taking a base backup or catching up, or end it with `perkv backup --unregister`"))
		} else if record.IsMaintenanceFailing {
			b.addProblem("the backup to %s fails to take a base or to expire old objects: %s", record.Location, record.Failure)
		}
	}
	if restore.GetLagMs() >= maxBackupLagMs {
		b.addProblem("this standby lags by %s: %s", formatLag(restore.LagMs), cmp.Or(restore.Failure,
			"check that `perkv restore --follow` runs here and `perkv backup --follow` on the primary cluster, or finish `perkv promote`"))
	}
	if restore.GetState().GetPhase() == pb.RestorePhase_RESTORE_PHASE_LOADING && restore.ReportAgeMs >= maxBackupLagMs {
		b.addProblem("the restore from %s stopped %s ago, and the cluster serves no request until it has finished: run `perkv restore` again",
			restore.Location, formatLag(restore.ReportAgeMs))
	}
}
