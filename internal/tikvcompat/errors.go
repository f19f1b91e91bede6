package tikvcompat

import (
	"context"
	"errors"
	"fmt"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/routing"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func newUnsupportedError(feature string) error {
	return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "perkv does not support %s", feature)
}

// newTransportError returns an error that fails a call or a stream, after which the client retries. Its message
// is short enough for gRPC's 8 KiB of metadata, even if err quotes a long key.
func newTransportError(err error) error { return status.Errorf(codes.Unavailable, "%.512v", err) }

// newAbortError returns an error that the client passes to the application.
// errZeroTimestamp refuses what client-go's Begin can return, without an error, after a cancelled timestamp request.
var errZeroTimestamp = kv.NewError(pb.Code_CODE_INVALID_ARGUMENT,
	"the timestamp is 0, which the oracle never issues: begin a new transaction")

func newAbortError(err error) *kvrpcpb.KeyError { return &kvrpcpb.KeyError{Abort: err.Error()} }

// convertError returns a region error if the client should repeat the request, a key error if it should not, and
// neither if err is nil. It must not be used for a commit (invariant 2).
//
// client-go limits only the time that it sleeps between attempts, and hardly that after ServerIsBusy. The front end
// therefore ends a request to an unavailable range itself, when a retry times out.
func convertError(options *kvrpcpb.Context, err error) (*errorpb.Error, *kvrpcpb.KeyError) {
	switch {
	case err == nil:
		return nil, nil
	case !routing.IsTransient(err):
		return nil, newAbortError(err)
	case isOverload(err), errors.Is(err, context.Canceled): // A full stream cancels its oldest commands.
		return &errorpb.Error{Message: err.Error(), ServerIsBusy: &errorpb.ServerIsBusy{Reason: err.Error()}}, nil
	case options.GetIsRetryRequest() && errors.Is(err, context.DeadlineExceeded):
		return nil, newAbortError(fmt.Errorf("the region is unavailable: %w", err))
	}
	return &errorpb.Error{Message: err.Error(), RegionNotInitialized: &errorpb.RegionNotInitialized{RegionId: regionID}}, nil
}

func isOverload(err error) bool {
	if timeout, ok := errors.AsType[*retry.Error](err); ok {
		err = timeout.Cause
	}
	return kv.HasCode(err, pb.Code_CODE_OVERLOADED)
}

// newFinalRegionError refuses a request whose response has no other error field that clients read. RaftEntryTooLarge
// is a kind of region error that clients report, with its message, instead of retrying.
func newFinalRegionError(err error) *errorpb.Error {
	return &errorpb.Error{Message: err.Error(), RaftEntryTooLarge: &errorpb.RaftEntryTooLarge{RegionId: regionID}}
}

// convertPrewriteError is convertError with the key errors of a prewrite. A live foreign lock is a write conflict,
// because the store has already waited for it.
func convertPrewriteError(request *kvrpcpb.PrewriteRequest, err error) (*errorpb.Error, *kvrpcpb.KeyError) {
	coded := kv.ConvertError(err)
	conflict := &kvrpcpb.WriteConflict{
		StartTs: request.StartVersion, Key: coded.Key, Primary: request.PrimaryLock, Reason: kvrpcpb.WriteConflict_Optimistic,
	}
	switch coded.Code {
	case pb.Code_CODE_WRITE_CONFLICT:
		conflict.ConflictCommitTs = coded.Timestamp
	case pb.Code_CODE_KEY_LOCKED:
		conflict.ConflictTs = coded.Timestamp
	case pb.Code_CODE_ROLLED_BACK:
		conflict.ConflictTs, conflict.Reason = request.StartVersion, kvrpcpb.WriteConflict_SelfRolledBack
	case pb.Code_CODE_KEY_EXISTS:
		return nil, &kvrpcpb.KeyError{AlreadyExist: &kvrpcpb.AlreadyExist{Key: coded.Key}}
	default:
		return convertError(request.Context, err)
	}
	return nil, &kvrpcpb.KeyError{Conflict: conflict}
}
