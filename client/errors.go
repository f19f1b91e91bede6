package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/metaclient"
	"github.com/perkv/perkv/internal/retry"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Errors for errors.Is. Every commit error other than ErrCommitUnknown means that the transaction never commits.
var (
	// ErrConflict reports a concurrent transaction on a written key, or a rollback that released the locks during an
	// outage. A new transaction may succeed.
	ErrConflict = errors.New("transaction conflict")
	// ErrCommitUnknown reports that the transaction may have committed. See CommitUnknownError.
	ErrCommitUnknown = errors.New("commit outcome unknown")
	// ErrKeyExists reports that an inserted key has a value.
	ErrKeyExists = errors.New("key exists")
	// ErrConditionFailed reports that a condition of a batch does not hold.
	ErrConditionFailed = errors.New("condition failed")
	// ErrSnapshotTooOld reports a timestamp below the read safe point, or a commit token whose outcome is no longer recorded.
	ErrSnapshotTooOld = errors.New("snapshot too old")
	// ErrFutureTimestamp reports a timestamp that the oracle has not reached.
	ErrFutureTimestamp = errors.New("future timestamp")
	// ErrTooLarge reports a key, value or transaction beyond its limit.
	ErrTooLarge = errors.New("too large")
	// ErrOverloaded reports that the cluster refuses new work. The caller should lower its rate.
	ErrOverloaded = errors.New("cluster overloaded")
	// ErrUnavailable reports that the oracle or a range did not answer before the context ended. NewClient returns it
	// after one attempt on each endpoint, and a call that needs a finalized upgrade returns it at once.
	ErrUnavailable = errors.New("cluster unavailable")
	// ErrDiskFull reports that too few stores of a range have space for new writes.
	ErrDiskFull = errors.New("disk full")
	// ErrInvalidArgument reports an argument that no retry can make valid, such as an empty key.
	ErrInvalidArgument = errors.New("invalid argument")
	// ErrPermissionDenied reports that the role of the client's certificate does not allow the call.
	ErrPermissionDenied = errors.New("permission denied")
	// ErrClosed reports the use of a closed Client or Snapshot, or of a finished Transaction.
	ErrClosed = errors.New("closed")
)

// CommitUnknownError reports that a transaction may have committed. It matches ErrCommitUnknown, and the error of the
// context if that ended. Pass Token to ResolveCommit before repeating the transaction.
type CommitUnknownError struct {
	Token CommitToken
	cause error
}

func (e *CommitUnknownError) Error() string {
	if e.cause == nil {
		return fmt.Sprintf("%v: call ResolveCommit with token %s", ErrCommitUnknown, e.Token)
	}
	return fmt.Sprintf("%v: %v: call ResolveCommit with token %s", ErrCommitUnknown, e.cause, e.Token)
}

// Is matches ErrCommitUnknown.
func (e *CommitUnknownError) Is(target error) bool { return target == ErrCommitUnknown }

// Unwrap returns the reason for which the outcome was not learnt.
func (e *CommitUnknownError) Unwrap() error { return e.cause }

// classifiedError attaches one of the exported errors to a cause, without formatting a message on the retry path.
type classifiedError struct{ class, cause error }

func (e *classifiedError) Error() string { return e.class.Error() + ": " + e.cause.Error() }

func (e *classifiedError) Unwrap() error { return e.cause }

// Is also matches ErrOverloaded if overload was the last failure before the context ended.
func (e *classifiedError) Is(target error) bool {
	if target == ErrOverloaded {
		if expired, ok := errors.AsType[*retry.Error](e.cause); ok {
			return kv.HasCode(expired.Cause, pb.Code_CODE_OVERLOADED)
		}
	}
	return target == e.class
}

func newError(class error, format string, arguments ...any) error {
	return &classifiedError{class: class, cause: fmt.Errorf(format, arguments...)}
}

// convertError makes an internal error match its exported error. It never yields ErrCommitUnknown: see
// convertCommitError.
func convertError(err error) error {
	if err == nil {
		return nil
	}
	if class := classifyError(err); class != nil {
		return &classifiedError{class: class, cause: err}
	}
	return err
}

// convertCommitError is convertError for the result of the commit that token identifies.
func convertCommitError(err error, token CommitToken) error {
	if kv.HasCode(err, pb.Code_CODE_OUTCOME_UNKNOWN) {
		return &CommitUnknownError{Token: token, cause: err}
	}
	return convertError(err)
}

func classifyError(err error) error {
	if errors.Is(err, metaclient.ErrClosed) {
		return ErrClosed
	}
	switch kv.ConvertError(err).Code {
	case pb.Code_CODE_WRITE_CONFLICT, pb.Code_CODE_KEY_LOCKED, pb.Code_CODE_ROLLED_BACK:
		return ErrConflict
	case pb.Code_CODE_KEY_EXISTS:
		return ErrKeyExists
	case pb.Code_CODE_CONDITION_FAILED:
		return ErrConditionFailed
	case pb.Code_CODE_SNAPSHOT_TOO_OLD:
		return ErrSnapshotTooOld
	case pb.Code_CODE_FUTURE_TIMESTAMP:
		return ErrFutureTimestamp
	case pb.Code_CODE_TOO_LARGE:
		return ErrTooLarge
	case pb.Code_CODE_OVERLOADED:
		return ErrOverloaded
	case pb.Code_CODE_DISK_FULL:
		return ErrDiskFull
	case pb.Code_CODE_INVALID_ARGUMENT:
		return ErrInvalidArgument
	case pb.Code_CODE_PERMISSION_DENIED:
		return ErrPermissionDenied
	case pb.Code_CODE_UNAVAILABLE, pb.Code_CODE_NOT_SENT, pb.Code_CODE_OUTCOME_UNKNOWN, pb.Code_CODE_NOT_LEADER,
		pb.Code_CODE_RANGE_MISMATCH, pb.Code_CODE_NOT_INITIALIZED, pb.Code_CODE_WRONG_CLUSTER:
		return ErrUnavailable
	}
	if errors.Is(err, context.DeadlineExceeded) { // The deadline has passed between two steps of the call.
		return ErrUnavailable
	}
	return nil
}
