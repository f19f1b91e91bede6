package store

import (
	"context"
	"errors"
	"slices"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/mvcc"
	"github.com/perkv/perkv/internal/transport"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A restore protects each range through its descriptor, so that every later leader enforces the protection without word from meta.
// The state only advances, which makes a delayed request of a replaced restore harmless. See journal/continuous-backup.md.

func (s *store) serveSetRestoreState(ctx context.Context, request *pb.SetRestoreStateRequest, response *pb.SetRestoreStateResponse) error {
	if phase := request.State.GetPhase(); phase < pb.RestorePhase_RESTORE_PHASE_LOADING || phase > pb.RestorePhase_RESTORE_PHASE_REPLACED {
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "restore phase=%d: expected 1 to 4", phase)
	}
	if !s.features.IsActive(version.ContinuousBackup) {
		return kv.NewError(pb.Code_CODE_UNAVAILABLE, "store %s has not learnt that the upgrade is finalized", s.config.AdvertiseAddress)
	}
	view, err := s.findLeader(ctx, request.Key)
	if err != nil {
		return err
	}
	response.EndKey = view.descriptor.EndKey
	err = view.proposeMessage(commandRestoreState, request.State)
	if err == nil && excludesEarlierWriters(request.State) {
		err = view.excludeOtherWriters()
	}
	if errors.Is(err, errViewChanged) {
		return s.newInterruptedError()
	}
	return err
}

// excludesEarlierWriters reports whether state, which may be nil, can follow a state that admits the writes of applications.
func excludesEarlierWriters(state *pb.RestoreState) bool {
	return state.GetPhase() == pb.RestorePhase_RESTORE_PHASE_LOADING || state.GetPhase() == pb.RestorePhase_RESTORE_PHASE_REPLACED
}

// excludeOtherWriters succeeds once every write that the range had admitted before its protection has ended. The barrier rejects
// those that are not applied yet, and any other one has either committed or left a lock.
func (v *rangeView) excludeOtherWriters() error {
	if err := v.proposeCommand(v.newCommand(commandBarrier, 0)); err != nil {
		return err
	}
	locks := v.columns.ListLocks(1, func(lock *mvcc.Lock) bool { return !kv.IsRestoreMarker(lock.PrimaryKey) })
	switch current := v.view.Load(); {
	case current.leadership != v.leadership || current.descriptor.Version != v.descriptor.Version+1:
		return errViewChanged // A split may have taken locks to another range.
	case len(locks) > 0 && excludesEarlierWriters(current.descriptor.Restore):
		return kv.NewError(pb.Code_CODE_UNAVAILABLE, "the transaction with start_ts=%d has locked key=%.64q: stop the applications "+
			"that use this cluster", locks[0].StartTS, locks[0].Key)
	}
	return nil
}

func (r *replica) applyRestoreState(state *pb.RestoreState) error {
	if kv.CompareRestoreStates(state, r.view.Load().descriptor.Restore) > 0 {
		r.updateView(func(view *rangeView) {
			view.descriptor = view.descriptor.CloneVT()
			view.descriptor.Restore = state
		})
	}
	return nil
}

// checkRestoreRead is the check of every get, scan and read of changes. Unless isExempt is set, it rejects one that could see a part of
// the restored rows, with a transient error. Unless acceptsFence is set, it rejects one that could miss the commits of a successor.
func (v *rangeView) checkRestoreRead(isExempt, acceptsFence bool) error {
	switch phase := v.descriptor.Restore.GetPhase(); {
	case phase == pb.RestorePhase_RESTORE_PHASE_LOADING && !isExempt:
		return kv.NewError(pb.Code_CODE_UNAVAILABLE, "the cluster serves no reads until `perkv restore` has loaded its backup: see `perkv status`")
	case phase == pb.RestorePhase_RESTORE_PHASE_REPLACED && !acceptsFence:
		return kv.NewError(pb.Code_CODE_PERMISSION_DENIED,
			"the cluster serves no application, because `perkv promote` has replaced it: see `perkv status`")
	}
	return nil
}

// checkRestoreWrite rejects a write to a protected range.
func (v *rangeView) checkRestoreWrite(isRestore bool) error {
	switch phase := v.descriptor.Restore.GetPhase(); {
	case phase == pb.RestorePhase_RESTORE_PHASE_REPLACED:
		return kv.NewError(pb.Code_CODE_PERMISSION_DENIED, "the cluster is read-only, because `perkv promote` has replaced it: see `perkv status`")
	case isRestore:
	case phase == pb.RestorePhase_RESTORE_PHASE_LOADING:
		return kv.NewError(pb.Code_CODE_PERMISSION_DENIED, "the cluster is read-only until `perkv restore` has finished: see `perkv status`")
	case phase == pb.RestorePhase_RESTORE_PHASE_STANDBY:
		return kv.NewError(pb.Code_CODE_PERMISSION_DENIED,
			"the cluster is a read-only standby: write to the primary cluster, or run `perkv promote` if that is lost")
	}
	return nil
}

// rejectRestoreBatch rejects a batch for a protected range before its home can report a failed condition instead.
func (s *store) rejectRestoreBatch(request *pb.ExecuteBatchRequest, responder transport.Responder) bool {
	homeKey := request.SharedHomeKey
	if len(homeKey) == 0 && int(request.HomeIndex) < len(request.Operations) {
		homeKey = request.Operations[request.HomeIndex].GetKey()
	}
	view := s.replicas.findByKey(homeKey)
	if view == nil || !view.isReady() {
		return false
	}
	err := view.checkRestoreWrite(false)
	if err != nil {
		responder.Reply(nil, err)
	}
	return err != nil
}

// hideRestoreMarker removes the marker from page, so that a scan of a standby returns only the rows of its source.
func (v *rangeView) hideRestoreMarker(page *pb.ScanResponse) {
	if v.descriptor.Restore == nil || !kv.ContainsKey(v.descriptor, []byte(kv.RestoreMarkerKey)) {
		return
	}
	if index := slices.IndexFunc(page.Keys, kv.IsRestoreMarker); index >= 0 {
		if page.Keys = slices.Delete(page.Keys, index, index+1); len(page.Values) > 0 {
			page.Values = slices.Delete(page.Values, index, index+1)
		}
	}
}
