package tikvcompat

import (
	"context"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
)

// SplitRegion splits the cluster's ranges. The region that clients see stays whole.
func (s *storeService) SplitRegion(
	ctx context.Context, request *kvrpcpb.SplitRegionRequest,
) (*kvrpcpb.SplitRegionResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, s.RequestTimeout)
	defer cancel()
	err := s.admitWrite(ctx, request.Context, 0)
	if err == nil {
		err = s.Cluster.Coordinator.SplitRanges(ctx, request.SplitKeys)
	}
	regionError, keyError := convertError(request.Context, err)
	if keyError != nil {
		regionError = newFinalRegionError(err)
	}
	region := newRegion(s.Cluster.Meta.GetHighestTimestamp())
	return &kvrpcpb.SplitRegionResponse{RegionError: regionError, Regions: []*metapb.Region{region}}, nil
}
