package tikvcompat

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/routing"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A DeleteRange request has no timestamp, and may run after its caller has given up. The version of its region epoch is
// a timestamp that precedes the request, so it deletes only the rows that were written up to that one (invariant 5).

const deleteKeyCount = 1024 // Keys that one transaction of a DeleteRange deletes.

var errStaleEpoch = errors.New("the span has a row that is newer than region_epoch.version: reload the region")

// deleteRange deletes with ordinary transactions, so older snapshots keep their rows. As in TiKV, the whole deletion
// is not atomic. RequestTimeout applies to each of its steps.
func (s *storeService) deleteRange(
	ctx context.Context, request *kvrpcpb.DeleteRangeRequest,
) *kvrpcpb.DeleteRangeResponse {
	err := s.admitWrite(ctx, request.Context, 0)
	if err == nil && !request.NotifyOnly {
		err = s.deleteSpan(ctx, request)
	}
	if errors.Is(err, errStaleEpoch) {
		return &kvrpcpb.DeleteRangeResponse{
			RegionError: &errorpb.Error{Message: err.Error(), EpochNotMatch: &errorpb.EpochNotMatch{}},
		}
	}
	regionError, keyError := convertError(err)
	return &kvrpcpb.DeleteRangeResponse{RegionError: regionError, Error: keyError.GetAbort()}
}

// deleteSpan returns errStaleEpoch if it would keep a row that may precede the call, because the epoch may come from
// the client's cache. Only a caller that is still waiting retries, with an epoch from within its call.
func (s *storeService) deleteSpan(ctx context.Context, request *kvrpcpb.DeleteRangeRequest) error {
	arrivalTS, err := s.fetchTimestamp(ctx, s.RequestTimeout)
	if err != nil {
		return err
	}
	deletion := spanDeletion{
		Config: &s.Config, startKey: request.StartKey, endKey: request.EndKey,
		boundTS: request.Context.GetRegionEpoch().GetVersion(),
	}
	switch {
	case deletion.boundTS > arrivalTS:
		return kv.NewError(pb.Code_CODE_FUTURE_TIMESTAMP, "region_epoch.version=%d is ahead of the oracle's %d",
			deletion.boundTS, arrivalTS)
	case deletion.boundTS == 0: // No client library omits the epoch.
		deletion.boundTS, deletion.isBoundWithinCall = arrivalTS, true
	default:
		deletion.isBoundWithinCall = s.epochRefusals.takeRefusal(request, deletion.boundTS)
	}
	if err = deletion.deleteRows(ctx); errors.Is(err, errStaleEpoch) {
		s.epochRefusals.addRefusal(request, arrivalTS)
	}
	return err
}

// spanDeletion deletes the rows of [startKey, endKey) whose newest version is at or below boundTS.
type spanDeletion struct {
	*Config
	startKey, endKey  []byte
	boundTS           kv.Timestamp
	isBoundWithinCall bool // Otherwise a newer row ends the deletion with errStaleEpoch.
}

func (d *spanDeletion) deleteRows(ctx context.Context) error {
	for keyLimit, backoff, progressTime := deleteKeyCount, routing.NewBackoff(), time.Now(); ; {
		startTS, err := d.fetchTimestamp(ctx, d.RequestTimeout)
		if err != nil {
			return err
		}
		keys, err := d.listKeys(ctx, startTS, keyLimit)
		if err != nil || len(keys) == 0 {
			return err
		}
		err = d.deleteKeys(ctx, startTS, keys)
		isOverwritten := err != nil && kv.ConvertError(err).HasNewerVersion
		switch {
		case isOverwritten && !d.isBoundWithinCall, kv.HasCode(err, pb.Code_CODE_SNAPSHOT_TOO_OLD):
			return errStaleEpoch
		case err == nil, isOverwritten && len(keys) == 1:
			if len(keys) < keyLimit {
				return nil
			}
			d.startKey = kv.GetNextKey(keys[len(keys)-1])
			keyLimit, backoff, progressTime = min(2*keyLimit, deleteKeyCount), routing.NewBackoff(), time.Now()
		case isOverwritten: // The next transaction ends before that key, or has only that key.
			index, _ := slices.BinarySearchFunc(keys, kv.ConvertError(err).Key, bytes.Compare)
			keyLimit = max(index, 1)
		case kv.HasCode(err, pb.Code_CODE_WRITE_CONFLICT), kv.HasCode(err, pb.Code_CODE_KEY_LOCKED),
			kv.HasCode(err, pb.Code_CODE_ROLLED_BACK):
			if time.Since(progressTime) > d.RequestTimeout {
				return kv.NewError(pb.Code_CODE_OVERLOADED, "the deletion has conflicted for %s: %v", d.RequestTimeout, err)
			}
			if err := backoff.Wait(ctx); err != nil {
				return err
			}
			keyLimit = max(keyLimit/2, 1)
		default:
			return err
		}
	}
}

// listKeys returns the first keyLimit keys that remain at readTS.
func (d *spanDeletion) listKeys(ctx context.Context, readTS kv.Timestamp, keyLimit int) (keys [][]byte, err error) {
	scan := coordinator.Scan{
		ReadTS: readTS, StartKey: d.startKey, EndKey: d.endKey, Limit: keyLimit, IsKeyOnly: true,
		PageTimeout: d.RequestTimeout,
	}
	for page, err := range d.Cluster.Coordinator.ScanPages(ctx, scan) {
		if err != nil {
			return nil, err
		}
		keys = append(keys, page.Keys...)
	}
	return keys, nil
}

// deleteKeys deletes, in one transaction, those of the ascending keys that existed at boundTS.
func (d *spanDeletion) deleteKeys(ctx context.Context, startTS kv.Timestamp, keys [][]byte) error {
	transaction := &coordinator.Transaction{StartTS: startTS}
	scan := coordinator.Scan{
		ReadTS: d.boundTS, StartKey: keys[0], EndKey: kv.GetNextKey(keys[len(keys)-1]), IsKeyOnly: true,
		PageTimeout: d.RequestTimeout,
	}
	for page, err := range d.Cluster.Coordinator.ScanPages(ctx, scan) {
		if err != nil {
			return err
		}
		for _, key := range page.Keys {
			if index, isFound := slices.BinarySearchFunc(keys, key, bytes.Compare); isFound {
				transaction.Mutations = append(transaction.Mutations, &pb.Mutation{
					Kind: pb.MutationKind_MUTATION_KIND_DELETE, Key: keys[index], HasReadTs: true, ReadTs: d.boundTS,
				})
			}
		}
	}
	switch {
	case len(transaction.Mutations) < len(keys) && !d.isBoundWithinCall:
		return errStaleEpoch
	case len(transaction.Mutations) == 0:
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, d.RequestTimeout)
	defer cancel()
	_, err := d.Cluster.Coordinator.Commit(ctx, transaction)
	return err
}
