package gateway

import (
	"bytes"
	"context"
	"io"
	"net/http"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/perkv/perkv/internal/grpcrequest"
	"github.com/perkv/perkv/internal/security"
	pb "github.com/perkv/perkv/proto/gateway"
)

// This file rolls back the transactions of a request that is refused before its call starts (invariant 4). Otherwise an
// overloaded gateway would fill its table with the transactions of refused commits. Atomicity does not depend on it.

const receiveChunkSize = 16 << 10

// transactionFinder is an io.Writer that collects the ids of open transactions in an encoded request. It does not decode
// the request, which may be oversized or malformed.
type transactionFinder struct {
	table  *transactionTable
	ids    map[string]struct{}
	suffix []byte // Of the written bytes. It may hold the start of an id.
}

// newTransactionFinder returns nil for a procedure that changes no open transaction, or that role may not call.
func (s *service) newTransactionFinder(procedure string, role security.Role) *transactionFinder {
	if s.checkPermission(procedure, role, nil) != nil {
		return nil
	}
	switch procedure {
	case pb.GatewayBufferMutationsProcedure, pb.GatewayCommitTransactionProcedure,
		pb.GatewayRollbackTransactionProcedure, pb.GatewayExecuteCallsProcedure:
		return &transactionFinder{table: s.transactions, ids: map[string]struct{}{}}
	}
	return nil
}

func (f *transactionFinder) Write(data []byte) (int, error) {
	f.findIDs(append(f.suffix, data[:min(len(data), transactionIDSize)]...))
	f.findIDs(data)
	getSuffix := func(data []byte) []byte { return data[max(len(data)-transactionIDSize+1, 0):] }
	f.suffix = getSuffix(append(f.suffix, getSuffix(data)...))
	return len(data), nil
}

func (f *transactionFinder) findIDs(data []byte) {
	for {
		index := bytes.Index(data, []byte(f.table.idPrefix))
		if index < 0 || len(data)-index < transactionIDSize {
			return
		}
		if open := f.table.findTransaction(string(data[index:][:transactionIDSize])); open != nil {
			f.ids[open.id] = struct{}{}
		}
		data = data[index+1:]
	}
}

func (f *transactionFinder) abortTransactions() {
	for id := range f.ids {
		f.table.abortTransaction(id)
	}
}

// refusalWriter aborts the transactions of a request before it writes a response for a call that has not succeeded.
type refusalWriter struct {
	http.ResponseWriter
	finder           *transactionFinder
	body             *meteredBody // Its reader writes to finder.
	hasCallSucceeded bool
}

// refusalWriterKey is the context key of the *refusalWriter of an HTTP request, if it has one.
type refusalWriterKey struct{}

func (w *refusalWriter) abortIfRefused() {
	if !w.hasCallSucceeded {
		w.body.releaseBytes()
		_, _ = io.Copy(io.Discard, w.body.reader) // ReadTimeout ends it. The ids in a part of the body count too.
		w.finder.abortTransactions()
	}
}

func (w *refusalWriter) WriteHeader(statusCode int) {
	w.abortIfRefused()
	w.ResponseWriter.WriteHeader(statusCode)
}

func (w *refusalWriter) Write(data []byte) (int, error) {
	w.abortIfRefused()
	return w.ResponseWriter.Write(data)
}

func (w *refusalWriter) Flush() {
	w.abortIfRefused()
	w.ResponseWriter.(http.Flusher).Flush()
}

// receiveMessage is RecvMsg for the grpc-go stream of ctx. It writes the message to f, unless f is nil, even if the
// message is oversized. A nil message discards it.
func (f *transactionFinder) receiveMessage(ctx context.Context, message proto.Message) error {
	encoded, err := grpcrequest.OpenMessage(ctx)
	if err != nil {
		return err
	}
	if encoded.IsCompressed {
		return status.Error(codes.Unimplemented, "the request is compressed: expected no compression")
	}
	var data []byte
	for offset := 0; offset < encoded.Size; offset += receiveChunkSize {
		if message == nil || encoded.Size > maxRequestSize {
			data = data[:0]
		}
		chunkSize := min(encoded.Size-offset, receiveChunkSize)
		data = append(data, make([]byte, chunkSize)...)
		chunk := data[len(data)-chunkSize:]
		if _, err := io.ReadFull(encoded, chunk); err != nil {
			return err
		}
		if f != nil {
			_, _ = f.Write(chunk) // It never fails.
		}
	}
	switch {
	case message == nil:
		return nil
	case encoded.Size > maxRequestSize:
		return convertToStatus(errRequestTooLarge)
	}
	procedure, _ := grpc.Method(ctx)
	charge := ctx.Value(requestChargeKey{}).(*requestCharge)
	if err := charge.chargeDecoding(getLayouts()[procedure].EstimateOverhead(data)); err != nil {
		return convertToStatus(err)
	}
	if err := proto.Unmarshal(data, message); err != nil {
		return status.Errorf(codes.InvalidArgument, "decode the request: %v", err)
	}
	return nil
}
