package gateway

import (
	"context"
	"errors"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/perkv/perkv/client"
	pb "github.com/perkv/perkv/proto/gateway"
)

const (
	// maxStatusSize limits the encoded message and detail of an error. gRPC libraries discard a status whose metadata
	// exceeds 8 KiB, of which field names, other fields and the detail's envelope take up to 512 bytes. The largest
	// detail, the commit token of a 4 KiB key, takes about 7,350.
	maxStatusSize = 8<<10 - 512
	// maxFailedOperationSize limits the key and value of a pb.FailedOperation, which is then smaller than that token.
	maxFailedOperationSize = 5 << 10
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

// describeError gives the message the part of maxStatusSize that the detail leaves.
func describeError(err error) (connect.Code, *pb.CallError) {
	code, reason := classifyError(err)
	detail := &pb.ErrorDetail{Reason: reason}
	if unknown, isUnknown := errors.AsType[*client.CommitUnknownError](err); isUnknown {
		detail.CommitToken = unknown.Token.String()
	}
	if failed, isFailed := errors.AsType[*client.OperationError](err); isFailed {
		detail.FailedOperation = &pb.FailedOperation{Index: uint32(failed.Index), Key: failed.Key}
		if len(failed.Key)+len(failed.Value) <= maxFailedOperationSize {
			detail.FailedOperation.Value = encodeValue(failed.Value)
		}
	}
	// The message is sent twice: in base64 beside the detail (4/3 of its size), and percent-encoded (up to 9/3).
	maxMessageSize := (3*maxStatusSize - 4*proto.Size(detail)) / (4 + 9)
	return code, &pb.CallError{Message: abbreviateText(err.Error(), maxMessageSize), Detail: detail}
}

// convertError turns an error of package client into a *connect.Error with a pb.ErrorDetail.
func convertError(err error) error {
	if err == nil {
		return nil
	}
	code, description := describeError(err)
	converted := connect.NewError(code, errors.New(description.Message))
	if encoded, err := connect.NewErrorDetail(messageWithDefaults{description.Detail.ProtoReflect()}); err == nil {
		converted.AddDetail(encoded)
	}
	return converted
}

// convertToStatus is convertError for grpc-go, whose codes have the same numbers.
func convertToStatus(err error) error {
	if err == nil {
		return nil
	}
	code, description := describeError(err)
	converted := status.New(codes.Code(code), description.Message)
	if detailed, err := converted.WithDetails(description.Detail); err == nil {
		converted = detailed
	}
	return converted.Err()
}

// abbreviateText returns at most maxSize bytes of valid UTF-8. It omits the middle of text, because an error message
// starts with the cause and ends with the remedy.
func abbreviateText(text string, maxSize int) string {
	const ellipsis = "..."
	if len(text) > maxSize {
		partSize := max(maxSize-len(ellipsis), 0) / 2
		text = text[:partSize] + ellipsis + text[len(text)-partSize:]
	}
	return strings.ToValidUTF8(text, "?")
}
