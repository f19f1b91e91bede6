package gateway

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/metaclient"
	"github.com/perkv/perkv/internal/security"
	pb "github.com/perkv/perkv/proto/gateway"
)

const (
	maxKeyCount     = 4096 // In one read.
	readChunkCount  = 128  // Keys that are read between two checks of maxResponseSize.
	maxResponseSize = 16 << 20
	// A message of a scan exceeds maxPageSize only if it has one row. gRPC libraries accept 4 MiB by default.
	maxPageSize     = 256 << 10
	maxPageRowCount = 4096
)

// readSource is the source field of a request. Both are nil for a new snapshot.
type readSource struct {
	readTS        *uint64
	transactionID *string
}

// useReader calls read with the snapshot or transaction that source selects. A transaction is an *openTransaction.
func (s *service) useReader(ctx context.Context, source readSource, read func(client.Reader) error) error {
	if source.transactionID != nil {
		return s.transactions.useTransaction(ctx, *source.transactionID, func(open *openTransaction) error {
			return read(open)
		})
	}
	database, err := s.getClient(ctx)
	if err != nil {
		return err
	}
	if s.config.TLS != nil && ctx.Value(requestChargeKey{}).(*requestCharge).callerRole == security.RoleReadOnly {
		ctx = metaclient.WithReadOnlyCaller(ctx)
	}
	var snapshot *client.Snapshot
	if source.readTS != nil {
		snapshot, err = database.OpenSnapshotAt(ctx, client.Timestamp(*source.readTS))
	} else {
		snapshot, err = database.OpenSnapshot(ctx)
	}
	if err != nil {
		return err
	}
	defer snapshot.Close()
	return read(snapshot)
}

func (s *service) GetValues(ctx context.Context, request *pb.GetValuesRequest) (*pb.GetValuesResponse, error) {
	var source readSource
	switch selected := request.Source.(type) {
	case *pb.GetValuesRequest_ReadTs:
		source.readTS = &selected.ReadTs
	case *pb.GetValuesRequest_TransactionId:
		source.transactionID = &selected.TransactionId
	}
	response := &pb.GetValuesResponse{}
	return response, s.useReader(ctx, source, func(reader client.Reader) (err error) {
		response.ReadTs = uint64(reader.GetTimestamp())
		response.Values, err = readValues(ctx, reader, request.Keys)
		return err
	})
}

// encodeValue maps nil to an absent key.
func encodeValue(value []byte) *pb.Value { return &pb.Value{Found: value != nil, Value: value} }

func readValues(ctx context.Context, reader client.Reader, keys [][]byte) ([]*pb.Value, error) {
	if len(keys) > maxKeyCount {
		return nil, fmt.Errorf("%w: the read has %d keys: the limit is %d", client.ErrTooLarge, len(keys), maxKeyCount)
	}
	values, size := make([]*pb.Value, 0, len(keys)), 0
	for chunk := range slices.Chunk(keys, readChunkCount) {
		stored, err := reader.GetValues(ctx, chunk)
		if err != nil {
			return nil, err
		}
		for _, key := range chunk {
			value, found := stored[string(key)]
			values, size = append(values, &pb.Value{Found: found, Value: value}), size+len(value)
		}
		if size > maxResponseSize {
			return nil, fmt.Errorf("%w: the values exceed %d bytes: read fewer keys", client.ErrTooLarge, maxResponseSize)
		}
	}
	return values, nil
}

// scanPages reads at most rowLimit rows (0 for all), and passes them to sendPage in messages of at most pageRowCount
// rows, until that returns false. After half of pageTimeout, a message ends with the next page of a store, even if it has no rows, so that
// the scan passes any number of invisible keys.
func (s *service) scanPages(
	ctx context.Context, request *pb.ScanRequest, rowLimit, pageRowCount int, pageTimeout time.Duration,
	sendPage func(*pb.ScanResponse) bool,
) error {
	pageStartTime := time.Now()
	var source readSource
	switch selected := request.Source.(type) {
	case *pb.ScanRequest_ReadTs:
		source.readTS = &selected.ReadTs
	case *pb.ScanRequest_TransactionId:
		source.transactionID = &selected.TransactionId
	}
	return s.useReader(ctx, source, func(reader client.Reader) error {
		page, size := &pb.ScanResponse{ReadTs: uint64(reader.GetTimestamp())}, 0
		var waitErr error
		needsNextPage := true
		finishPage := func(resumeKey []byte) bool {
			page.ResumeKey = resumeKey
			waitErr = s.waitForCaller(reader, func() { needsNextPage = sendPage(page) })
			page, size, pageStartTime = &pb.ScanResponse{ReadTs: page.ReadTs}, 0, time.Now()
			needsNextPage = needsNextPage && waitErr == nil
			return needsNextPage
		}
		scanContext := coordinator.WithScanObserver(ctx, func(resumeKey []byte) bool {
			return time.Since(pageStartTime) < pageTimeout/2 || finishPage(resumeKey)
		})
		options := client.ScanOptions{Limit: rowLimit, Reverse: request.Reverse, KeysOnly: request.KeysOnly}
		for row, err := range reader.ScanRange(scanContext, request.StartKey, request.EndKey, options) {
			if err != nil {
				return err
			}
			rowSize := len(row.Key) + len(row.Value)
			if len(page.Rows) == pageRowCount || size > 0 && size+rowSize > maxPageSize {
				resumeKey := row.Key
				if request.Reverse {
					resumeKey = kv.GetNextKey(row.Key)
				}
				if !finishPage(resumeKey) {
					break
				}
			}
			page.Rows, size = append(page.Rows, &pb.KeyValue{Key: row.Key, Value: row.Value}), size+rowSize
		}
		if !needsNextPage {
			return waitErr
		}
		_ = s.waitForCaller(reader, func() { sendPage(page) }) // The scan is complete, even if its transaction has ended.
		return nil
	})
}

// waitForCaller runs send, during which the caller may use the transaction of reader. Its scan has already listed the
// writes that it shows.
func (s *service) waitForCaller(reader client.Reader, send func()) error {
	if open, isTransaction := reader.(*openTransaction); isTransaction {
		return s.transactions.runWithoutSlot(open, send)
	}
	send()
	return nil
}

// ScanPage reads one row beyond the page, which yields the resume key.
func (s *service) ScanPage(ctx context.Context, request *pb.ScanRequest) (response *pb.ScanResponse, err error) {
	rowCount := int(min(cmp.Or(request.Limit, maxPageRowCount), maxPageRowCount))
	deadline, _ := ctx.Deadline() // limitTime has set it.
	err = s.scanPages(ctx, request, rowCount+1, rowCount, time.Until(deadline), func(page *pb.ScanResponse) bool {
		response = page
		return false
	})
	return response, err
}

// streamPages limits the time to read each message, but not the duration of the scan. It returns the error of
// sendPage, or what convertReadError makes of a failed read.
func (s *service) streamPages(
	ctx context.Context, request *pb.ScanRequest, convertReadError func(error) error, sendPage func(*pb.ScanResponse) error,
) error {
	ctx, _ = s.startReads(ctx)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	readTimer := time.AfterFunc(s.config.RequestTimeout, cancel)
	defer readTimer.Stop()
	var sendErr error
	err := s.scanPages(ctx, request, int(request.Limit), maxPageRowCount, s.config.RequestTimeout, func(page *pb.ScanResponse) bool {
		readTimer.Stop()
		defer readTimer.Reset(s.config.RequestTimeout)
		sendErr = sendPage(page)
		return sendErr == nil
	})
	return cmp.Or(sendErr, convertReadError(err))
}
