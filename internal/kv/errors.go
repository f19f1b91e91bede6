package kv

import (
	"errors"
	"fmt"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

// NewError returns an error that keeps its code across the network.
func NewError(code pb.Code, format string, arguments ...any) *pb.Error {
	return &pb.Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// NewQueueFullError returns a CODE_OVERLOADED that does not make the caller throttle its requests for other keys.
func NewQueueFullError(format string, arguments ...any) *pb.Error {
	err := NewError(pb.Code_CODE_OVERLOADED, format, arguments...)
	err.IsQueueFull = true
	return err
}

// NewTooOldError returns the CODE_SNAPSHOT_TOO_OLD for a ts below safePoint.
func NewTooOldError(ts, safePoint Timestamp) *pb.Error {
	const layout = "2006-01-02T15:04:05.000Z07:00"
	err := NewError(pb.Code_CODE_SNAPSHOT_TOO_OLD, "timestamp %d (%s) is below the GC safe point: the oldest readable timestamp is %d (%s); "+
		"a hold keeps one readable for longer", ts, GetTime(ts).UTC().Format(layout), safePoint, GetTime(safePoint).UTC().Format(layout))
	err.Timestamp = safePoint
	return err
}

// ConvertError returns the *pb.Error in the chain of the non-nil err, or a new one with CODE_INTERNAL.
func ConvertError(err error) *pb.Error {
	if coded, ok := errors.AsType[*pb.Error](err); ok {
		return coded
	}
	return &pb.Error{Code: pb.Code_CODE_INTERNAL, Message: err.Error()}
}

// HasCode reports whether err's chain holds a *pb.Error with code.
func HasCode(err error, code pb.Code) bool {
	coded, ok := errors.AsType[*pb.Error](err)
	return ok && coded.Code == code
}

// ValidateKey returns CODE_TOO_LARGE if key exceeds MaxKeySize, and CODE_INVALID_ARGUMENT if it is empty.
func ValidateKey(key []byte) error {
	switch {
	case len(key) == 0:
		return NewError(pb.Code_CODE_INVALID_ARGUMENT, "key is empty: expected 1 to %d bytes", MaxKeySize)
	case len(key) > MaxKeySize:
		return NewError(pb.Code_CODE_TOO_LARGE, "key has %d bytes: the limit is %d bytes (4 KiB)", len(key), MaxKeySize)
	}
	return nil
}

// ValidateValue returns CODE_TOO_LARGE if value exceeds MaxValueSize.
func ValidateValue(value []byte) error {
	if len(value) > MaxValueSize {
		return NewError(pb.Code_CODE_TOO_LARGE, "value has %d bytes: the limit is %d bytes (4 MiB)", len(value), MaxValueSize)
	}
	return nil
}
