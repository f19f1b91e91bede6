package admin

import (
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// The values of Restore.State.
const (
	RestoreLoading  = "loading"
	RestoreStandby  = "standby"
	RestoreFinished = "finished"
)

// Backup is a continuous backup of the cluster.
type Backup struct {
	Location     string       `json:"location"`
	RestorableTS kv.Timestamp `json:"restorable_ts,string"` // The newest timestamp that a restore can reach, or 0.
	LagSeconds   float64      `json:"lag_seconds"`
	Failure      string       `json:"failure"`
}

// Restore is the restore of a continuous backup into the cluster.
type Restore struct {
	State           string       `json:"state"`
	Location        string       `json:"location"`
	SourceClusterID string       `json:"source_cluster_id"`
	AppliedTS       kv.Timestamp `json:"applied_ts,string"` // The timestamp of the source that the restore has reached.
	LagSeconds      float64      `json:"lag_seconds"`       // It is 0 unless the cluster is a standby.
	Failure         string       `json:"failure"`
}

func convertBackup(record *pb.BackupRecord) Backup {
	return Backup{record.Location, record.RestorableTs, float64(record.LagMs) / 1000, record.Failure}
}

func convertRestore(record *pb.RestoreRecord) *Restore {
	if record == nil {
		return nil
	}
	state := map[pb.RestorePhase]string{
		pb.RestorePhase_RESTORE_PHASE_LOADING: RestoreLoading, pb.RestorePhase_RESTORE_PHASE_STANDBY: RestoreStandby,
		pb.RestorePhase_RESTORE_PHASE_FINISHED: RestoreFinished,
	}[record.State.GetPhase()]
	return &Restore{state, record.Location, record.SourceClusterId, record.AppliedTs, float64(record.LagMs) / 1000, record.Failure}
}
