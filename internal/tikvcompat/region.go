package tikvcompat

import (
	"context"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/perkv/perkv/internal/kv"
)

// epochTimeout limits the wait for the oracle in a region look-up by key.
const epochTimeout = 500 * time.Millisecond

func newPeer() *metapb.Peer { return &metapb.Peer{Id: peerID, StoreId: storeID} }

// newRegion returns the region of the whole key space. Its bounds are empty, so they need no memcomparable encoding.
// Clients send epochTS back in each request, and only deleteRange uses it.
func newRegion(epochTS kv.Timestamp) *metapb.Region {
	epoch := &metapb.RegionEpoch{ConfVer: 1, Version: max(epochTS, 1)}
	return &metapb.Region{Id: regionID, RegionEpoch: epoch, Peers: []*metapb.Peer{newPeer()}}
}

func (c *Config) fetchTimestamp(ctx context.Context, timeout time.Duration) (kv.Timestamp, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return c.Cluster.Meta.GetTimestamp(ctx)
}

// lookUpRegion answers with an older epoch while the oracle is unavailable, so that open snapshots keep reading.
func (d *placementDriver) lookUpRegion(ctx context.Context) *metapb.Region {
	epochTS, err := d.fetchTimestamp(ctx, epochTimeout)
	if err != nil {
		epochTS = d.Cluster.Meta.GetHighestTimestamp()
	}
	return newRegion(epochTS)
}

func (d *placementDriver) GetRegion(ctx context.Context, _ *pdpb.GetRegionRequest) (*pdpb.GetRegionResponse, error) {
	return &pdpb.GetRegionResponse{Header: d.newHeader(), Region: d.lookUpRegion(ctx), Leader: newPeer()}, nil
}

// GetPrevRegion returns no region, because none precedes the only one.
func (d *placementDriver) GetPrevRegion(context.Context, *pdpb.GetRegionRequest) (*pdpb.GetRegionResponse, error) {
	return &pdpb.GetRegionResponse{Header: d.newHeader()}, nil
}

func (d *placementDriver) GetRegionByID(
	ctx context.Context, _ *pdpb.GetRegionByIDRequest,
) (*pdpb.GetRegionResponse, error) {
	return d.GetRegion(ctx, nil)
}

// ScanRegions always answers with a new epoch. client-go calls it at the start of each DeleteRange.
func (d *placementDriver) ScanRegions(
	ctx context.Context, _ *pdpb.ScanRegionsRequest,
) (*pdpb.ScanRegionsResponse, error) {
	epochTS, err := d.fetchTimestamp(ctx, d.RequestTimeout)
	if err != nil {
		return nil, newTransportError(err)
	}
	region := newRegion(epochTS)
	return &pdpb.ScanRegionsResponse{
		Header: d.newHeader(), Regions: []*pdpb.Region{{Region: region, Leader: newPeer()}},
		RegionMetas: []*metapb.Region{region}, Leaders: []*metapb.Peer{newPeer()},
	}, nil
}

func (d *placementDriver) BatchScanRegions(
	ctx context.Context, _ *pdpb.BatchScanRegionsRequest,
) (*pdpb.BatchScanRegionsResponse, error) {
	response, err := d.ScanRegions(ctx, nil)
	return &pdpb.BatchScanRegionsResponse{Header: d.newHeader(), Regions: response.GetRegions()}, err
}

func (d *placementDriver) QueryRegion(stream pdpb.PD_QueryRegionServer) error {
	return answerStream(stream.Recv, stream.Send, func(query *pdpb.QueryRegionRequest) (*pdpb.QueryRegionResponse, error) {
		if err := d.checkHeader(query.Header); err != nil {
			return nil, err
		}
		region := d.lookUpRegion(stream.Context())
		return &pdpb.QueryRegionResponse{
			Header:       d.newHeader(),
			KeyIdMap:     slices.Repeat([]uint64{regionID}, len(query.Keys)),
			PrevKeyIdMap: make([]uint64, len(query.PrevKeys)),
			RegionsById:  map[uint64]*pdpb.RegionResponse{regionID: {Region: region, Leader: newPeer()}},
		}, nil
	})
}
