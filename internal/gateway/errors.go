package gateway

import (
	"context"
	"errors"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/perkv/perkv/client"
	pb "github.com/perkv/perkv/proto/gateway"
)

var errTransactionNotFound = errors.New("transaction not found")

// classifyError returns the first match. An unknown outcome comes first, because it may wrap another class, and has a
// code that proxies and gRPC libraries do not retry.
func classifyError(err error) (connect.Code, pb.Reason) {
	for _, class := range []struct {
		target error
		code   connect.Code
		reason pb.Reason
	}{
		{client.ErrCommitUnknown, connect.CodeUnknown, pb.Reason_REASON_COMMIT_UNKNOWN},
		{client.ErrConflict, connect.CodeAborted, pb.Reason_REASON_CONFLICT},
		{client.ErrKeyExists, connect.CodeAlreadyExists, pb.Reason_REASON_KEY_EXISTS},
		{client.ErrConditionFailed, connect.CodeFailedPrecondition, pb.Reason_REASON_CONDITION_FAILED},
		{client.ErrSnapshotTooOld, connect.CodeOutOfRange, pb.Reason_REASON_SNAPSHOT_TOO_OLD},
		{client.ErrFutureTimestamp, connect.CodeOutOfRange, pb.Reason_REASON_FUTURE_TIMESTAMP},
		{client.ErrTooLarge, connect.CodeInvalidArgument, pb.Reason_REASON_TOO_LARGE},
		{client.ErrOverloaded, connect.CodeResourceExhausted, pb.Reason_REASON_OVERLOADED},
		{client.ErrDiskFull, connect.CodeResourceExhausted, pb.Reason_REASON_DISK_FULL},
		{client.ErrInvalidArgument, connect.CodeInvalidArgument, pb.Reason_REASON_INVALID_ARGUMENT},
		{client.ErrPermissionDenied, connect.CodePermissionDenied, pb.Reason_REASON_PERMISSION_DENIED},
		{errTransactionNotFound, connect.CodeNotFound, pb.Reason_REASON_TRANSACTION_NOT_FOUND},
		{client.ErrUnavailable, connect.CodeUnavailable, pb.Reason_REASON_UNAVAILABLE},
		{client.ErrClosed, connect.CodeUnavailable, pb.Reason_REASON_UNAVAILABLE},
		{context.DeadlineExceeded, connect.CodeUnavailable, pb.Reason_REASON_UNAVAILABLE},
		{context.Canceled, connect.CodeUnavailable, pb.Reason_REASON_UNAVAILABLE},
	} {
		if errors.Is(err, class.target) {
			return class.code, class.reason
		}
	}
	return connect.CodeInternal, pb.Reason_REASON_INTERNAL
}

func describeError(err error) (connect.Code, *pb.ErrorDetail) {
	code, reason := classifyError(err)
	detail := &pb.ErrorDetail{Reason: reason}
	if unknown, isUnknown := errors.AsType[*client.CommitUnknownError](err); isUnknown {
		detail.CommitToken = unknown.Token.String()
	}
	if failed, isFailed := errors.AsType[*client.OperationError](err); isFailed {
		detail.FailedOperation = &pb.FailedOperation{Index: uint32(failed.Index), Key: failed.Key}
		if len(failed.Value) <= maxErrorValueSize {
			detail.FailedOperation.Value = encodeValue(failed.Value)
		}
	}
	return code, detail
}

// convertError turns an error of package client into a *connect.Error with a pb.ErrorDetail.
func convertError(err error) error {
	if err == nil {
		return nil
	}
	code, detail := describeError(err)
	converted := connect.NewError(code, err)
	if encoded, err := connect.NewErrorDetail(detail); err == nil {
		converted.AddDetail(encoded)
	}
	return converted
}

// convertToStatus is convertError for grpc-go, whose codes have the same numbers.
func convertToStatus(err error) error {
	if err == nil {
		return nil
	}
	code, detail := describeError(err)
	converted := status.New(codes.Code(code), formatError(err))
	if detailed, err := converted.WithDetails(detail); err == nil {
		converted = detailed
	}
	return converted.Err()
}

// formatError returns text that a protobuf string can hold.
func formatError(err error) string { return strings.ToValidUTF8(err.Error(), "?") }

// maxErrorValueSize keeps an error small, because gRPC sends it in a trailer.
const maxErrorValueSize = 1 << 10
