package store

import (
	"bytes"
	"context"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/mvcc"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// partialPageRowCount is the number of rows from which a page that a lock cut short is returned as it is.
const partialPageRowCount = 128

func (s *store) serveScan(
	ctx context.Context, request *pb.ScanRequest, response *mvcc.ScanPage, memory *transport.ReplyMemory,
) error {
	if !kv.IsBeforeEnd(request.StartKey, request.EndKey) {
		return nil
	}
	if err := s.checkDiskQueue(ctx); err != nil {
		return err
	}
	if isPacedScan(request) {
		defer s.exemptRequest()()
	}
	for {
		if err := s.scanRange(ctx, request, response, memory); err != errViewChanged { //nolint:errorlint // Never wrapped.
			return err
		}
	}
}

// scanRange reads one page from the range in which the scan begins.
func (s *store) scanRange(
	ctx context.Context, request *pb.ScanRequest, response *mvcc.ScanPage, memory *transport.ReplyMemory,
) error {
	var located *rangeView
	if request.IsReverse {
		located = s.replicas.findByEndKey(request.EndKey)
	} else {
		located = s.replicas.findByKey(request.StartKey)
	}
	view, err := s.awaitLeader(ctx, located)
	if err != nil {
		return err
	}
	if view != located {
		return errViewChanged
	}
	if err := view.checkRestoreRead(request.IsRestore, request.AcceptsFence); err != nil {
		return err
	}
	clamped, boundary := clampScan(request, view.descriptor)
	var sample requestSample
	if !request.IsBackground {
		sample = view.recordRead([][]byte{clamped.StartKey})
	}
	options := mvcc.ReadOptions{ReadTS: request.ReadTs}
	read := func(options mvcc.ReadOptions) (locks []*mvcc.Lock, err error) {
		if isPacedScan(request) {
			locks, err = view.scanPacedPage(ctx, clamped, options, response)
		} else {
			locks, err = view.columns.Scan(clamped, options, response)
		}
		if err != nil {
			response.ReleaseRows()
		} else if len(response.Keys) >= partialPageRowCount || memory.IsReserved() && len(response.Keys) > 0 {
			return nil, err // The next page starts at the lock, so these rows are not read twice.
		}
		return locks, err
	}
	response.IsUnconfirmed, response.VoterList, err = view.runAttestedRead(ctx, request, memory, options, read)
	if err == nil {
		view.recordScanPage(clamped, &response.ScanResponse)
		view.hideRestoreMarker(&response.ScanResponse)
	}
	if err == nil && !response.HasMore && boundary != nil {
		response.HasMore, response.ResumeKey = true, boundary
	}
	sample.finishSample()
	return err
}

// clampScan limits request to descriptor's range. boundary is where the scan leaves the range, or nil if it does not.
func clampScan(request *pb.ScanRequest, descriptor *pb.RangeDescriptor) (clamped *pb.ScanRequest, boundary []byte) {
	switch {
	case request.IsReverse && bytes.Compare(request.StartKey, descriptor.StartKey) < 0:
		clamped = request.CloneVT()
		clamped.StartKey = descriptor.StartKey
		return clamped, descriptor.StartKey
	case !request.IsReverse && !kv.ContainsEndKey(descriptor, request.EndKey):
		clamped = request.CloneVT()
		clamped.EndKey = descriptor.EndKey
		return clamped, descriptor.EndKey
	}
	return request, nil
}
