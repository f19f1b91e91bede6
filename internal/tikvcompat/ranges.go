package tikvcompat

import (
	"context"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/routing"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const deleteKeyCount = 1024 // Keys that one transaction of a DeleteRange deletes.

// deleteRange deletes with ordinary transactions, so older snapshots keep their rows. As in TiKV, the whole deletion
// is not atomic.
func (s *storeService) deleteRange(
	ctx context.Context, request *kvrpcpb.DeleteRangeRequest,
) *kvrpcpb.DeleteRangeResponse {
	err := s.admitWrite(ctx, 0)
	if err == nil && !request.NotifyOnly {
		err = s.deleteSpan(ctx, request.StartKey, request.EndKey)
	}
	regionError, keyError := convertError(err)
	return &kvrpcpb.DeleteRangeResponse{RegionError: regionError, Error: keyError.GetAbort()}
}

func (s *storeService) deleteSpan(ctx context.Context, startKey, endKey []byte) error {
	for backoff := routing.NewBackoff(); ; {
		keys, err := s.deleteFirstKeys(ctx, startKey, endKey)
		switch {
		case err == nil && len(keys) < deleteKeyCount:
			return nil
		case err == nil:
			startKey, backoff = kv.GetNextKey(keys[len(keys)-1]), routing.NewBackoff()
		case kv.HasCode(err, pb.Code_CODE_WRITE_CONFLICT), kv.HasCode(err, pb.Code_CODE_KEY_LOCKED),
			kv.HasCode(err, pb.Code_CODE_ROLLED_BACK):
			if err := backoff.Wait(ctx); err != nil {
				return err
			}
		default:
			return err
		}
	}
}

// deleteFirstKeys deletes up to deleteKeyCount keys from startKey onward in one transaction, and returns them.
func (s *storeService) deleteFirstKeys(ctx context.Context, startKey, endKey []byte) (keys [][]byte, err error) {
	transaction := &coordinator.Transaction{}
	if transaction.StartTS, err = s.Cluster.Meta.GetTimestamp(ctx); err != nil {
		return nil, err
	}
	scan := coordinator.Scan{
		ReadTS: transaction.StartTS, StartKey: startKey, EndKey: endKey, Limit: deleteKeyCount, IsKeyOnly: true,
	}
	for page, err := range s.Cluster.Coordinator.ScanPages(ctx, scan) {
		if err != nil {
			return nil, err
		}
		keys = append(keys, page.Keys...)
	}
	for _, key := range keys {
		mutation := &pb.Mutation{Kind: pb.MutationKind_MUTATION_KIND_DELETE, Key: key}
		transaction.Mutations = append(transaction.Mutations, mutation)
	}
	if len(keys) > 0 {
		_, err = s.Cluster.Coordinator.Commit(ctx, transaction)
	}
	return keys, err
}

// SplitRegion splits the cluster's ranges. The region that clients see stays whole.
func (s *storeService) SplitRegion(
	ctx context.Context, request *kvrpcpb.SplitRegionRequest,
) (*kvrpcpb.SplitRegionResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, s.RequestTimeout)
	defer cancel()
	err := s.admitWrite(ctx, 0)
	if err == nil {
		err = s.Cluster.Coordinator.SplitRanges(ctx, request.SplitKeys)
	}
	regionError, keyError := convertError(err)
	if keyError != nil {
		regionError = newFinalRegionError(err)
	}
	return &kvrpcpb.SplitRegionResponse{RegionError: regionError, Regions: []*metapb.Region{newRegion()}}, nil
}
