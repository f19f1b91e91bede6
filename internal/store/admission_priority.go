package store

import (
	"context"

	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/mvcc"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// This file makes low-priority requests wait for their share. They wait before they take a latch or a lock.

const (
	// maxUnpacedKeyCount is the size from which a read of normal priority is paced as well.
	maxUnpacedKeyCount = 1024
	// A paced read starts no further unit once its response has maxPacedReplySize bytes.
	maxPacedReplySize = 256 << 10
	// A follower cannot see the priority of a command. One below maxNormalCommandSize is not a unit of a large
	// low-priority transaction, and counts as normal work. The exception is the prewrite of a primary alone, with which every
	// large transaction begins: a job would yield to itself. A small transaction still counts at its commit.
	maxNormalCommandSize = 2 << 10
)

// isPaced reports whether a request must wait for the share of low-priority work.
func (s *store) isPaced(isLowPriority bool) bool { return isLowPriority && s.load.HasNormalWork() }

func isPacedScan(request *pb.ScanRequest) bool { return request.IsBackground || request.IsLowPriority }

func (s *store) isPacedGet(request *pb.GetRequest) bool {
	return s.isPaced(request.IsLowPriority || len(request.Keys) > maxUnpacedKeyCount)
}

// exemptRequest removes the caller's request from the load until it calls the result.
func (s *store) exemptRequest() (endExemption func()) {
	s.load.AddExemptRequests(1)
	return func() { s.load.AddExemptRequests(-1) }
}

// recordFollowerCommand makes the store pace the ranges that it leads while it follows ranges with normal work.
func (s *store) recordFollowerCommand(effects []byte) {
	if len(effects) < maxNormalCommandSize && !mvcc.IsPrimaryPrewrite(effects) {
		s.load.RecordNormalWork()
	}
}

// scanPacedPage is Scan within the share of low-priority reads.
func (v *rangeView) scanPacedPage(
	ctx context.Context, request *pb.ScanRequest, options mvcc.ReadOptions, response *mvcc.ScanPage,
) (locks []*mvcc.Lock, err error) {
	if v.store.load.HasNormalWork() && (request.Limit == 0 || request.Limit > admission.PacedScanRowCount) {
		request = request.CloneVT()
		request.Limit = admission.PacedScanRowCount
	}
	scanPage := func() { locks, err = v.columns.Scan(request, options, response) }
	if err := v.store.lowPriority.RunRead(ctx, request.PriorRowCount, scanPage); err != nil {
		return nil, err
	}
	return locks, err
}

// readPacedValues is readValues within the share of low-priority reads.
func (v *rangeView) readPacedValues(
	ctx context.Context, keys [][]byte, options mvcc.ReadOptions, response *pb.GetResponse,
) (locks []*mvcc.Lock, err error) {
	for {
		readCount := len(response.Found)
		unitKeys := keys[:min(readCount+admission.PacedGetKeyCount, len(keys))]
		readUnit := func() { locks, err = v.readValues(unitKeys, options, response) }
		if err := v.store.lowPriority.RunRead(ctx, uint64(len(keys)), readUnit); err != nil {
			if readCount > 0 {
				return nil, nil // The caller requests the remaining keys again.
			}
			return nil, err
		}
		if err != nil || len(response.Found) < len(unitKeys) || len(unitKeys) == len(keys) || response.SizeVT() > maxPacedReplySize {
			return locks, err
		}
	}
}

func (s *store) servePacedPrewrite(ctx context.Context, request *pb.PrewriteRequest, response *pb.PrewriteResponse) error {
	isPaced := s.isPaced(request.IsLowPriority)
	if isPaced {
		if err := s.lowPriority.AdmitWrite(ctx, request.StartTs, len(request.Mutations), request.SizeVT()); err != nil {
			return err
		}
	}
	if request.IsLowPriority {
		s.preemptible.addTransaction(request.StartTs)
		ctx = admission.WithPriority(ctx, admission.PriorityLow)
	}
	err := s.servePrewrite(ctx, request, response)
	response.IsPaced = isPaced
	return err
}

func (s *store) servePacedResolveLocks(ctx context.Context, request *pb.ResolveLocksRequest, response *pb.Empty) error {
	if s.isPaced(request.IsLowPriority) && len(request.Resolutions) > 0 {
		resolution := request.Resolutions[0] // A low-priority request has only one.
		if err := s.lowPriority.AdmitWrite(ctx, resolution.StartTs, len(resolution.Keys), request.SizeVT()); err != nil {
			return err
		}
	}
	return s.serveResolveLocks(ctx, request, response)
}

// servePacedBatch charges each key twice, for its lock and for its commit. An admitted batch runs as any other.
func (s *store) servePacedBatch(ctx context.Context, request *pb.ExecuteBatchRequest, response *pb.ExecuteBatchResponse) error {
	if s.isPaced(request.IsLowPriority) {
		if err := s.lowPriority.AdmitWrite(ctx, request.BatchId, 2*len(request.Operations), request.SizeVT()); err != nil {
			return err
		}
	}
	if err := s.checkDiskQueueForBatch(ctx, request.Operations); err != nil {
		return err
	}
	return s.executor.ExecuteBatch(ctx, request, response)
}

// servePacedLoadRows charges only bytes, because the rows take no lock and bypass the memtable.
func (s *store) servePacedLoadRows(ctx context.Context, request *pb.LoadRowsRequest, response *pb.Empty) error {
	if s.isPaced(request.IsLowPriority) {
		if err := s.lowPriority.AdmitWrite(ctx, request.ReadTs, 0, len(request.Rows)); err != nil {
			return err
		}
	}
	return s.serveLoadRows(ctx, request, response)
}

// runFeedScan calls scan within the share of low-priority reads, or after a full wait for it: a consumer that cannot
// catch up holds back GC.
func (s *store) runFeedScan(scan func()) {
	if s.lowPriority.RunRead(s.ctx, admission.PacedScanRowCount, scan) != nil {
		scan()
	}
}
