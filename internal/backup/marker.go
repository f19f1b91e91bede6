package backup

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// MarkerKey has a value while a restore is unfinished. The value names the backup and the run that owns the restore.
const MarkerKey = kv.RestoreMarkerKey

// The stages of a restore, in their order. Only a restore that follows its backup has stageStandby.
const (
	stageBase      = "base"
	stageLog       = "log"
	stageStandby   = "standby"
	stageFinishing = "finishing"
)

const (
	markerLayout     = "cluster_id=%s timestamp=%d run=%s"
	divisionLayout   = " divided_ts=%d" // Its position makes cluster version 2 reject the marker, which could finish on a part of a commit.
	protectionLayout = " restore_ts=%d stage=%s applied_ts=%d safe_point=%d"
	taskLayout       = " mode=%s target_ts=%d backup_id=%s" // Cluster version 2 ignores it.
)

// ErrNotEmpty reports that the cluster holds data that is not from the backup.
var ErrNotEmpty = errors.New("cluster is not empty")

var errTakenOver error = takeoverError("another process has taken over this restore")

// marker is the value of MarkerKey.
type marker struct {
	clusterID string // Of the source.
	baseTS    kv.Timestamp
	run       string
	// restoreTS is 0, and the later fields are absent, if cluster version 2 or earlier began the restore of a single backup.
	restoreTS kv.Timestamp
	stage     string
	appliedTS kv.Timestamp // It is 0 in stageBase.
	// dividedTS is 0 unless the commit at that timestamp, the first after appliedTS, may be partly applied. Only stageLog, which has
	// no readers, divides a commit.
	dividedTS kv.Timestamp
	safePoint kv.Timestamp // From stageStandby on, the cluster's own timestamp below which its history is discarded.
	task      restoreTask
}

func (m *marker) encodeValue() []byte {
	value := fmt.Appendf(nil, markerLayout, m.clusterID, m.baseTS, m.run)
	if m.dividedTS != 0 {
		value = fmt.Appendf(value, divisionLayout, m.dividedTS)
	}
	value = fmt.Appendf(value, protectionLayout, m.restoreTS, m.stage, m.appliedTS, m.safePoint)
	if m.task.mode == "" {
		return value
	}
	return fmt.Appendf(value, taskLayout, m.task.mode, m.task.targetTS, m.task.backupID)
}

// decodeMarker returns nil if the key has no value.
func decodeMarker(value []byte, hasValue bool, err error) (*marker, error) {
	if err != nil || !hasValue {
		return nil, err
	}
	m := &marker{stage: stageBase}
	layout, fields := markerLayout, []any{&m.clusterID, &m.baseTS, &m.run}
	if strings.Contains(string(value), " divided_ts=") {
		layout, fields = layout+divisionLayout, append(fields, &m.dividedTS)
	}
	if strings.Contains(string(value), " restore_ts=") {
		layout, fields = layout+protectionLayout, append(fields, &m.restoreTS, &m.stage, &m.appliedTS, &m.safePoint)
	}
	if strings.Contains(string(value), " mode=") {
		layout, fields = layout+taskLayout, append(fields, &m.task.mode, &m.task.targetTS, &m.task.backupID)
	}
	if _, err := fmt.Sscanf(string(value), layout, fields...); err != nil {
		return nil, fmt.Errorf("%w: the key %q has the value %.100q, which is not from a restore: use a new cluster", ErrNotEmpty, MarkerKey, value)
	}
	return m, nil
}

func readMarker(ctx context.Context, reader client.Reader) (*marker, error) {
	return decodeMarker(reader.GetValue(ctx, []byte(MarkerKey)))
}

// getRangeState returns the state that the ranges have once the stage of m has begun.
func (m *marker) getRangeState() *pb.RestoreState {
	state := &pb.RestoreState{RestoreTs: m.restoreTS, Phase: pb.RestorePhase_RESTORE_PHASE_LOADING}
	switch m.stage {
	case stageStandby:
		state.Phase = pb.RestorePhase_RESTORE_PHASE_STANDBY
	case stageFinishing:
		state.Phase = pb.RestorePhase_RESTORE_PHASE_FINISHED
	}
	return state
}

func (m *marker) newOtherBackupError() error {
	return fmt.Errorf("%w: it holds an unfinished restore of another backup, from cluster %s at %s: finish that one, or use a new cluster",
		ErrNotEmpty, m.clusterID, FormatTimestamp(m.baseTS))
}

func (m *marker) newPassedError(targetTS kv.Timestamp) error {
	return fmt.Errorf("%w: its unfinished restore has reached %s, and --at is %s: finish that one, or use a new cluster",
		ErrNotEmpty, FormatTimestamp(max(m.baseTS, m.appliedTS, m.dividedTS)), FormatTimestamp(targetTS))
}

// runTransaction commits the idempotent step, which receives the marker or nil.
func (o *Options) runTransaction(
	ctx context.Context, session *admin.Session, step func(context.Context, *client.Transaction, *marker) error,
) error {
	return o.retryStep(coordinator.WithRestoreAccess(ctx), func(ctx context.Context) error {
		_, err := session.Client.RunTransaction(ctx, func(transaction *client.Transaction) error {
			current, err := readMarker(ctx, transaction)
			if err != nil {
				return err
			}
			return step(ctx, transaction, current)
		})
		return err
	})
}

// loadMarker returns the current marker, or nil.
func (o *Options) loadMarker(ctx context.Context, session *admin.Session) (loaded *marker, err error) {
	err = o.runTransaction(ctx, session, func(_ context.Context, _ *client.Transaction, current *marker) error {
		loaded = current
		return nil
	})
	return loaded, err
}

func writeMarker(transaction *client.Transaction, m *marker) error {
	return transaction.SetValue([]byte(MarkerKey), m.encodeValue())
}
