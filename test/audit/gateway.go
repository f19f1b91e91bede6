package audit

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"github.com/perkv/perkv/client"
	pb "github.com/perkv/perkv/proto/gateway"
)

type gatewayFrontEnd struct {
	keySpace
	gateway  pb.GatewayClient
	database *client.Client
	minTS    func() uint64 // A readable timestamp that precedes every undecided write.
}

func (g gatewayFrontEnd) readRows(ctx context.Context, read *readRecord) error {
	if read.Keys != nil {
		request := &pb.GetValuesRequest{Keys: g.encodeKeys(read.Keys)}
		if read.Timestamp != 0 {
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
	if read.Timestamp != 0 {
		request.Source = &pb.ScanRequest_ReadTs{ReadTs: read.Timestamp}
	}
	stream, err := g.gateway.ScanRange(ctx, request)
	if err != nil {
		return err
	}
	defer stream.Close()
	for stream.Receive() {
		read.Timestamp = stream.Msg().ReadTs
		for _, scanned := range stream.Msg().Rows {
			read.addRow(g.decodeKey(scanned.Key), scanned.Value, true)
		}
	}
	return stream.Err()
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

func (g gatewayFrontEnd) beginTransaction(ctx context.Context, read *readRecord) (commitFunc, error) {
	begun, err := g.gateway.BeginTransaction(ctx, &pb.BeginTransactionRequest{
		Keys:      g.encodeKeys(read.Keys),
		Mutations: []*pb.Mutation{{Key: g.encodeKey(read.Keys[0]), Action: &pb.Mutation_LockKey{LockKey: &pb.Empty{}}}},
	})
	if err != nil {
		return nil, err
	}
	read.setValues(begun.StartTs, begun.Values)
	return func(ctx context.Context, write *writeRecord) error {
		request := &pb.CommitTransactionRequest{TransactionId: begun.TransactionId}
		for _, o := range write.Operations {
			mutation := &pb.Mutation{Key: g.encodeKey(o.Key), Action: &pb.Mutation_LockKey{LockKey: &pb.Empty{}}}
			switch o.Kind {
			case operationSet:
				mutation.Action = &pb.Mutation_SetValue{SetValue: o.content}
			case operationInsert:
				mutation.Action = &pb.Mutation_InsertValue{InsertValue: o.content}
			case operationDelete:
				mutation.Action = &pb.Mutation_DeleteKey{DeleteKey: &pb.Empty{}}
			}
			request.Mutations = append(request.Mutations, mutation)
		}
		response, err := g.gateway.CommitTransaction(ctx, request)
		write.CommitTS = response.GetCommitTs()
		if detail := findErrorDetail(err); err != nil && (detail == nil || detail.CommitToken != "") {
			return g.resolveToken(begun.CommitToken)
		}
		return err
	}, nil
}

func findErrorDetail(err error) *pb.ErrorDetail {
	if failure, isFailure := errors.AsType[*connect.Error](err); isFailure {
		for _, encoded := range failure.Details() {
			message, _ := encoded.Value()
			if detail, isDetail := message.(*pb.ErrorDetail); isDetail {
				return detail
			}
		}
	}
	return nil
}

func (g gatewayFrontEnd) resolveToken(token string) error {
	return &unknownOutcome{func(ctx context.Context) (uint64, error) {
		response, err := g.gateway.ResolveCommit(ctx, &pb.ResolveCommitRequest{CommitToken: token})
		return response.GetCommitTs(), err
	}}
}

func (g gatewayFrontEnd) executeBatch(ctx context.Context, markerKey []byte, write *writeRecord) error {
	operations := []*pb.Operation{{Key: markerKey, Action: &pb.Operation_InsertValue{InsertValue: []byte("sent")}}}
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
		for _, result := range response.Values[min(1, len(response.Values)):] {
			write.Results = append(write.Results, newValue(result.Value, result.Found))
		}
	case detail == nil:
		return &unknownOutcome{func(ctx context.Context) (uint64, error) { return g.cancelBatch(ctx, markerKey) }}
	case detail.CommitToken != "":
		return g.resolveToken(detail.CommitToken)
	case detail.FailedOperation != nil:
		write.Failure = &conditionFailure{Index: int(detail.FailedOperation.Index) - 1}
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
	_, err := g.database.ExecuteBatch(ctx, client.InsertValue(markerKey, []byte("cancelled")))
	if failed, isFailed := errors.AsType[*client.OperationError](err); !isFailed {
		return 0, err
	} else if string(failed.Value) == "cancelled" {
		return 0, nil
	}
	now, err := g.database.ExecuteBatch(ctx)
	if err != nil {
		return 0, err
	}
	commitTS, err := findCommitTS(ctx, g.database, markerKey, newValue([]byte("sent"), true), g.minTS(), uint64(now.CommitTS))
	if err == nil && commitTS == 0 {
		err = fmt.Errorf("an insert found marker_key=%q, which is absent at read_ts=%d", markerKey, now.CommitTS)
	}
	return commitTS, err
}
