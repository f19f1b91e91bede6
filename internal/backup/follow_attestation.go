package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/transport"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A cluster id and a timestamp do not identify a history: a cluster can return to an image of its disks, or lose commits in an incident,
// and then commit others at later timestamps. Each report therefore returns an attestation, which the next one must present. The uploader
// presents it after each read of changes, renews it after each log object, and keeps it in the end record. No upload waits for meta,
// so the changes that have been read are stored even if the cluster is lost.

// attestationTimeout bounds the renewal after a log object. Without it, the end record keeps the earlier attestation.
const attestationTimeout = time.Second

// errHistoryChanged reports that the cluster may lack commits that the log has.
var errHistoryChanged = errors.New("the cluster may have lost commits that the backup has")

// attestation is the JSON form of pb.BackupAttestation. Its zero value attests nothing.
type attestation struct {
	CursorTS       kv.Timestamp `json:"cursor_ts,string"`
	MetaEpoch      uint32       `json:"meta_epoch"`
	IncidentID     uint64       `json:"incident_id"`
	ClusterVersion uint32       `json:"cluster_version"`
}

// checkLeader returns errHistoryChanged if response is that of a leader that ignores attestations, which no cluster can have after
// the finalization that a records.
func (a attestation) checkLeader(response *pb.BackupAttestation) error {
	if response.ClusterVersion == 0 && a.ClusterVersion >= uint32(version.Version3) {
		return fmt.Errorf("%w: it runs an earlier release, although it had finalized cluster version %d", errHistoryChanged, a.ClusterVersion)
	}
	return nil
}

// history is what the end record keeps to tell the present history of the cluster from an earlier one.
type history struct {
	Attestation attestation `json:"attestation"`
	// If HistoryStartTS is not 0, the objects before it belong to an earlier history. Nothing may connect them to the later ones.
	HistoryStartTS kv.Timestamp `json:"history_start_ts,string"`
}

func (u *uploader) getHistory() (current history) {
	u.updateState(func() { current = u.history })
	return current
}

// sendReport reports the state of the backup, with a cursor of at least storedTS.
func (u *uploader) sendReport(ctx context.Context, storedTS kv.Timestamp) error {
	return u.presentAttestation(ctx, &pb.ReportBackupRequest{}, storedTS)
}

// presentAttestation completes and sends request.
func (u *uploader) presentAttestation(ctx context.Context, request *pb.ReportBackupRequest, storedTS kv.Timestamp) error {
	presented, response := u.getHistory(), &pb.BackupAttestation{}
	request.Record, request.HoldTtlMs = u.buildRecord(), uint64(u.HoldTTL.Milliseconds())
	request.Attestation = &pb.BackupAttestation{
		CursorTs: presented.Attestation.CursorTS, MetaEpoch: presented.Attestation.MetaEpoch, IncidentId: presented.Attestation.IncidentID,
	}
	request.Record.CursorTs = max(request.Record.CursorTs, storedTS)
	switch err := u.session.Meta.Call(ctx, transport.MethodReportBackup, request, response); {
	case kv.HasCode(err, pb.Code_CODE_KEY_EXISTS):
		return takeoverError(kv.ConvertError(err).Message)
	case kv.HasCode(err, pb.Code_CODE_SNAPSHOT_TOO_OLD):
		return fmt.Errorf("%w: %s", errHistoryChanged, kv.ConvertError(err).Message)
	case err != nil:
		return err
	}
	if err := presented.Attestation.checkLeader(response); err != nil {
		return err
	}
	u.updateState(func() {
		// The responses of concurrent reports arrive in any order, and that of a check or of a leader of cluster version 2 has no cursor.
		if current := &u.history; current.HistoryStartTS == presented.HistoryStartTS && response.CursorTs >= current.Attestation.CursorTS &&
			response.MetaEpoch >= current.Attestation.MetaEpoch {
			current.Attestation = attestation{response.CursorTs, response.MetaEpoch, response.IncidentId, response.ClusterVersion}
		}
	})
	return nil
}

// startHistory lets the log continue after startTS, in the history that the cluster has now. It stores that decision before any
// report, which would erase meta's evidence.
func (u *uploader) startHistory(ctx context.Context, startTS kv.Timestamp) error {
	next := history{HistoryStartTS: startTS}
	if err := u.Store.PutObject(ctx, endRecordName, encodeJSON(endRecord{u.descriptor, u.getCursor(), next, nil})); err != nil {
		return err
	}
	u.skipLog(startTS)
	u.updateState(func() { u.history = next })
	return nil
}

// checkSameHistory returns errHistoryChanged unless the cluster still has the history that it had at ts.
func (u *uploader) checkSameHistory(ctx context.Context, ts kv.Timestamp) error {
	if err := u.presentAttestation(ctx, &pb.ReportBackupRequest{IsCheckOnly: true}, 0); err != nil {
		return err
	}
	if startTS := u.getHistory().HistoryStartTS; ts < startTS {
		return fmt.Errorf("%w, before %s", errHistoryChanged, FormatTimestamp(startTS))
	}
	return nil
}
