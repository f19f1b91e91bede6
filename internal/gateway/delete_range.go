package gateway

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/coordinator"
	pb "github.com/perkv/perkv/proto/gateway"
)

// A request can arrive after its caller has repeated it and written new rows, so its arrival does not bound the rows that it may delete.
// The first call therefore only returns a resume key with the current timestamp, which every later call of the deletion has as its bound.
//
// A resume key is resumeKeyPrefix, the bound and the next key. The prefix is above the usual end keys, so a gateway of the previous
// release rejects the span.
const (
	resumeKeyPrefix = "\xff\xff\xff\xffperkv-deletion\x00"
	boundSize       = 8
)

func encodeResumeKey(boundTS client.Timestamp, nextKey []byte) []byte {
	return append(binary.BigEndian.AppendUint64([]byte(resumeKeyPrefix), uint64(boundTS)), nextKey...)
}

func decodeResumeKey(startKey []byte) (boundTS client.Timestamp, nextKey []byte, isResumeKey bool) {
	fields, hasPrefix := bytes.CutPrefix(startKey, []byte(resumeKeyPrefix))
	if !hasPrefix || len(fields) < boundSize {
		return 0, nil, false
	}
	return client.Timestamp(binary.BigEndian.Uint64(fields)), fields[boundSize:], true
}

// DeleteRange stops after the first transaction that ends in the second half of its time, so that a long deletion continues without an error.
func (s *service) DeleteRange(ctx context.Context, request *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error) {
	if request.IsUnbounded != (len(request.EndKey) == 0) {
		return nil, fmt.Errorf("%w: end_key has %d bytes and is_unbounded=%t: expected exactly one of the two",
			client.ErrInvalidArgument, len(request.EndKey), request.IsUnbounded)
	}
	if len(request.StartKey) == 0 { // A caller that has omitted the field would delete every key below end_key.
		return nil, fmt.Errorf("%w: start_key is empty: expected a key: the lowest is one zero byte, or \"AA==\" in JSON", client.ErrInvalidArgument)
	}
	database, err := s.getClient(ctx)
	if err != nil {
		return nil, err
	}
	boundTS, startKey, isResumeKey := decodeResumeKey(request.StartKey)
	if !isResumeKey {
		snapshot, err := database.OpenSnapshot(ctx)
		if err != nil {
			return nil, err
		}
		defer snapshot.Close()
		return &pb.DeleteRangeResponse{ResumeKey: encodeResumeKey(snapshot.GetTimestamp(), request.StartKey)}, nil
	}
	deadline, _ := ctx.Deadline() // limitTime has set it.
	stopTime := deadline.Add(-time.Until(deadline) / 2)
	ctx, cancel := context.WithCancel(coordinator.WithDeletionBound(ctx, uint64(boundTS)))
	defer cancel()
	response := &pb.DeleteRangeResponse{}
	err = database.DeleteRange(coordinator.WithDeletionObserver(ctx, func(keyCount int, nextKey []byte) {
		response.DeletedCount += uint64(keyCount)
		if nextKey != nil && time.Now().After(stopTime) {
			response.ResumeKey = encodeResumeKey(boundTS, nextKey)
			cancel()
		}
	}), startKey, request.EndKey)
	if err == nil {
		response.ResumeKey = nil
	} else if response.ResumeKey == nil {
		return nil, err
	}
	return response, nil
}
