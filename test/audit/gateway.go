package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"

	"connectrpc.com/connect"
	"google.golang.org/grpc/status"

	"github.com/perkv/perkv/client"
	pb "github.com/perkv/perkv/proto/gateway"
)

const maxPageLimit = 200

type gatewayFrontEnd struct {
	keySpace
	gateway   pb.GatewayClient
	database  *client.Client
	minTS     func() uint64 // A readable timestamp that precedes every undecided write.
	usesPages bool          // Scans call ScanPage instead of ScanRange.
}

func (g gatewayFrontEnd) readRows(ctx context.Context, read *readRecord) error {
	return g.readFrom(ctx, "", read)
}

// readFrom reads inside transactionID, unless that is empty.
func (g gatewayFrontEnd) readFrom(ctx context.Context, transactionID string, read *readRecord) error {
	if read.Keys != nil {
		request := &pb.GetValuesRequest{Keys: g.encodeKeys(read.Keys)}
		if transactionID != "" {
			request.Source = &pb.GetValuesRequest_TransactionId{TransactionId: transactionID}
		} else if read.Timestamp != 0 {
			request.Source = &pb.GetValuesRequest_ReadTs{ReadTs: read.Timestamp}
		}
		response, err := g.gateway.GetValues(ctx, request)
		read.setValues(response.GetReadTs(), response.GetValues())
		return err
	}
	request := &pb.ScanRequest{
		StartKey: g.encodeKey(read.StartKey), EndKey: g.encodeKey(read.EndKey), Limit: uint32(read.Limit),
		Reverse: read.IsReverse,
	}
	if transactionID != "" {
		request.Source = &pb.ScanRequest_TransactionId{TransactionId: transactionID}
	} else if read.Timestamp != 0 {
		request.Source = &pb.ScanRequest_ReadTs{ReadTs: read.Timestamp}
	}
	if g.usesPages {
		return g.scanPages(ctx, request, read)
	} else if gateway, isGRPC := g.gateway.(grpcGateway); isGRPC {
		return gateway.streamScan(ctx, request, func(response *pb.ScanResponse) { g.addScannedRows(read, response) })
	}
	stream, err := g.gateway.ScanRange(ctx, request)
	if err != nil {
		return err
	}
	defer stream.Close()
	for stream.Receive() {
		g.addScannedRows(read, stream.Msg())
	}
	return stream.Err()
}

func (g gatewayFrontEnd) addScannedRows(read *readRecord, response *pb.ScanResponse) {
	read.Timestamp = response.ReadTs
	for _, scanned := range response.Rows {
		read.addRow(g.decodeKey(scanned.Key), scanned.Value, true)
	}
}

// scanPages follows the resume keys, in pages of random limits.
func (g gatewayFrontEnd) scanPages(ctx context.Context, request *pb.ScanRequest, read *readRecord) error {
	for limit := cmp.Or(read.Limit, math.MaxInt); len(read.Rows) < limit; {
		request.Limit = uint32(min(1+rand.IntN(maxPageLimit), limit-len(read.Rows)))
		response, err := g.gateway.ScanPage(ctx, request)
		if err != nil {
			return err
		}
		if g.addScannedRows(read, response); len(response.ResumeKey) == 0 {
			break
		} else if read.IsReverse {
			request.EndKey = response.ResumeKey
		} else {
			request.StartKey = response.ResumeKey
		}
		if request.Source == nil {
			request.Source = &pb.ScanRequest_ReadTs{ReadTs: response.ReadTs}
		}
	}
	return nil
}

func (r *readRecord) setValues(timestamp uint64, values []*pb.Value) {
	if r.Timestamp = timestamp; len(values) != len(r.Keys) {
		r.Rows = []row{{Key: -1}} // A foreign key, which the checker reports.
		return
	}
	for index, found := range values {
		r.addRow(r.Keys[index], found.Value, found.Found)
	}
}

type gatewayTransaction struct {
	gatewayFrontEnd
	begun       *pb.BeginTransactionResponse
	mutations   []*pb.Mutation // Not sent yet.
	sentCount   uint32         // The mutations of BeginTransaction and of each BufferMutations.
	isCommitted bool           // CommitTransaction was called.
}

func (g gatewayFrontEnd) beginTransaction(ctx context.Context, read *readRecord) (openTransaction, error) {
	begun, err := g.gateway.BeginTransaction(ctx, &pb.BeginTransactionRequest{
		Keys:      g.encodeKeys(read.Keys),
		Mutations: []*pb.Mutation{{Key: g.encodeKey(read.Keys[0]), Action: &pb.Mutation_LockKey{LockKey: &pb.Empty{}}}},
	})
	if err != nil {
		return nil, err
	}
	read.setValues(begun.StartTs, begun.Values)
	return &gatewayTransaction{gatewayFrontEnd: g, begun: begun, sentCount: 1}, nil
}

func (g *gatewayTransaction) bufferOperations(_ context.Context, operations []operation) error {
	for _, o := range operations {
		mutation := &pb.Mutation{Key: g.encodeKey(o.Key), Action: &pb.Mutation_LockKey{LockKey: &pb.Empty{}}}
		switch o.Kind {
		case operationSet:
			mutation.Action = &pb.Mutation_SetValue{SetValue: o.content}
		case operationInsert:
			mutation.Action = &pb.Mutation_InsertValue{InsertValue: o.content}
		case operationDelete:
			mutation.Action = &pb.Mutation_DeleteKey{DeleteKey: &pb.Empty{}}
		}
		g.mutations = append(g.mutations, mutation)
	}
	return nil
}

func (g *gatewayTransaction) readRows(ctx context.Context, read *readRecord) error {
	request := &pb.BufferMutationsRequest{
		TransactionId: g.begun.TransactionId, Mutations: g.mutations, FirstMutationIndex: new(g.sentCount),
	}
	if _, err := g.gateway.BufferMutations(ctx, request); err != nil {
		return err
	}
	g.sentCount, g.mutations = g.sentCount+uint32(len(g.mutations)), nil
	return g.readFrom(ctx, g.begun.TransactionId, read)
}

// dropMutation counts the last unsent mutation as sent, as after the loss of a BufferMutations request.
func (g *gatewayTransaction) dropMutation() (isDropped bool) {
	if len(g.mutations) == 0 {
		return false
	}
	g.sentCount, g.mutations = g.sentCount+1, g.mutations[:len(g.mutations)-1]
	return true
}

func (g *gatewayTransaction) getResolver() (resolveFunc, error) {
	return g.newResolver(g.begun.CommitToken), nil
}

func (g *gatewayTransaction) commitWrite(ctx context.Context, write *writeRecord) error {
	g.isCommitted = true
	response, err := g.gateway.CommitTransaction(ctx, &pb.CommitTransactionRequest{
		TransactionId: g.begun.TransactionId, Mutations: g.mutations,
		ExpectedMutationCount: new(g.sentCount + uint32(len(g.mutations))),
	})
	write.CommitTS = response.GetCommitTs()
	if detail := findErrorDetail(err); err != nil && (detail == nil || detail.CommitToken != "") {
		return &unknownOutcome{g.newResolver(g.begun.CommitToken), true}
	} else if detail.GetReason() == pb.Reason_REASON_KEY_EXISTS {
		write.Failure = &conditionFailure{}
		return nil
	}
	return err
}

func (g *gatewayTransaction) releaseTransaction() {
	if !g.isCommitted {
		ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
		defer cancel()
		// After a failure, the transaction ends with the gateway or at its idle timeout.
		_, _ = g.gateway.RollbackTransaction(ctx, &pb.RollbackTransactionRequest{TransactionId: g.begun.TransactionId})
	}
}

func findErrorDetail(err error) *pb.ErrorDetail {
	if failure, isFailure := errors.AsType[*connect.Error](err); isFailure {
		for _, encoded := range failure.Details() {
			message, _ := encoded.Value()
			if detail, isDetail := message.(*pb.ErrorDetail); isDetail {
				return detail
			}
		}
	} else if failure, isStatus := status.FromError(err); isStatus {
		for _, message := range failure.Details() {
			if detail, isDetail := message.(*pb.ErrorDetail); isDetail {
				return detail
			}
		}
	}
	return nil
}

func (g gatewayFrontEnd) newResolver(token string) resolveFunc {
	return func(ctx context.Context) (uint64, error) {
		response, err := g.gateway.ResolveCommit(ctx, &pb.ResolveCommitRequest{CommitToken: token})
		return response.GetCommitTs(), err
	}
}

func (g gatewayFrontEnd) executeBatch(ctx context.Context, markerKey []byte, write *writeRecord) error {
	operations := []*pb.Operation{{Key: markerKey, Action: &pb.Operation_InsertValue{InsertValue: []byte(markerValue)}}}
	operations = g.appendGatewayPostings(operations, write.Postings)
	offset := len(operations)
	for _, o := range write.Operations {
		encoded := &pb.Operation{Key: g.encodeKey(o.Key)}
		switch {
		case o.Kind == operationSet:
			encoded.Action = &pb.Operation_SetValue{SetValue: o.content}
		case o.Kind == operationInsert:
			encoded.Action = &pb.Operation_InsertValue{InsertValue: o.content}
		case o.Kind == operationDelete:
			encoded.Action = &pb.Operation_DeleteKey{DeleteKey: &pb.Empty{}}
		case o.Kind == operationCompare && o.Operand.IsPresent:
			encoded.Action = &pb.Operation_CompareValue{CompareValue: o.content}
		case o.Kind == operationCompare:
			encoded.Action = &pb.Operation_RequireAbsent{RequireAbsent: &pb.Empty{}}
		case o.Kind == operationRequire:
			encoded.Action = &pb.Operation_RequirePresent{RequirePresent: &pb.Empty{}}
		case o.Kind == operationAdd:
			encoded.Action = &pb.Operation_AddInt64{AddInt64: &pb.AddInt64{Delta: o.Operand.Number}}
		default:
			encoded.Action = &pb.Operation_AddInt64{AddInt64: &pb.AddInt64{Delta: o.Operand.Number, Minimum: new(int64)}}
		}
		operations = append(operations, encoded)
	}
	response, err := g.gateway.ExecuteBatch(ctx, &pb.ExecuteBatchRequest{Operations: operations})
	switch detail := findErrorDetail(err); {
	case err == nil:
		write.CommitTS, write.Sequence = response.CommitTs, int(response.Sequence)
		var results []value
		for _, result := range response.Values {
			results = append(results, newValue(result.Value, result.Found))
		}
		write.setResults(results, offset)
	case detail == nil:
		return &unknownOutcome{func(ctx context.Context) (uint64, error) { return g.cancelBatch(ctx, markerKey) }, false}
	case detail.CommitToken != "":
		return &unknownOutcome{g.newResolver(detail.CommitToken), true}
	case detail.FailedOperation != nil:
		write.Failure = &conditionFailure{Index: int(detail.FailedOperation.Index) - offset}
		if found := detail.FailedOperation.Value; found != nil {
			write.Failure.Found = new(newValue(found.Value, found.Found))
		}
		return nil
	}
	return err
}

// cancelBatch settles a batch whose reply was lost, by inserting a cancellation record at its marker key. If the batch
// inserted the key first, a binary search over snapshots finds its commit timestamp.
func (g gatewayFrontEnd) cancelBatch(ctx context.Context, markerKey []byte) (uint64, error) {
	_, err := g.database.ExecuteBatch(ctx, client.InsertValue(markerKey, []byte(cancellationValue)))
	if failed, isFailed := errors.AsType[*client.OperationError](err); !isFailed {
		return 0, err
	} else if string(failed.Value) == cancellationValue {
		return 0, nil
	}
	now, err := g.database.ExecuteBatch(ctx)
	if err != nil {
		return 0, err
	}
	commitTS, err := findCommitTS(ctx, g.database, markerKey, newValue([]byte(markerValue), true), g.minTS(), uint64(now.CommitTS))
	if err == nil && commitTS == 0 {
		err = fmt.Errorf("an insert found marker_key=%q, which is absent at read_ts=%d", markerKey, now.CommitTS)
	}
	return commitTS, err
}
