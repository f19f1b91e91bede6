package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/gateway"
)

// A request can arrive after its caller has repeated it and written new rows, so its arrival does not bound the rows that it may delete.
// The first call therefore only returns a resume key with the current timestamp, which every later call of the deletion has as its bound.
//
// A resume key is resumeKeyPrefix, the fields of deletionCursor, and padding. A gateway of the previous release takes it for a key, and
// must reject it: the prefix is above the usual end keys, and without an end key the padding exceeds the limit of a key.
const resumeKeyPrefix = "\xff\xff\xff\xffperkv-deletion\x00"

// deletionCursor is the state of a deletion between two calls.
type deletionCursor struct {
	ClusterID string           `json:"cluster"` // A restored or promoted cluster may have the same rows at later timestamps.
	BoundTS   client.Timestamp `json:"bound"`
	NextKey   []byte           `json:"key"`
}

func (c deletionCursor) encodeResumeKey(isUnbounded bool) []byte {
	fields, _ := json.Marshal(c) // Every value of these types has an encoding.
	resumeKey := append([]byte(resumeKeyPrefix), fields...)
	if isUnbounded {
		resumeKey = append(resumeKey, bytes.Repeat([]byte(" "), kv.MaxKeySize)...)
	}
	return resumeKey
}

// DeleteRange stops after the first step that ends in the second half of its time, so that a long deletion continues without an error.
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
	cursor := deletionCursor{ClusterID: database.GetClusterID(), NextKey: request.StartKey}
	fields, isResumeKey := bytes.CutPrefix(request.StartKey, []byte(resumeKeyPrefix))
	if !isResumeKey {
		snapshot, err := database.OpenSnapshot(ctx)
		if err != nil {
			return nil, err
		}
		defer snapshot.Close()
		cursor.BoundTS = snapshot.GetTimestamp()
		return &pb.DeleteRangeResponse{ResumeKey: cursor.encodeResumeKey(request.IsUnbounded)}, nil
	}
	if json.Unmarshal(fields, &cursor) != nil || cursor.ClusterID != database.GetClusterID() {
		return nil, fmt.Errorf("%w: start_key is not a resume_key of cluster %s: begin the deletion again with its first key",
			client.ErrInvalidArgument, database.GetClusterID())
	}
	deadline, _ := ctx.Deadline() // limitTime has set it.
	stopTime := deadline.Add(-time.Until(deadline) / 2)
	ctx, cancel := context.WithCancel(coordinator.WithDeletionBound(ctx, uint64(cursor.BoundTS)))
	defer cancel()
	response := &pb.DeleteRangeResponse{}
	err = database.DeleteRange(coordinator.WithDeletionObserver(ctx, func(keyCount int, nextKey []byte) {
		response.DeletedCount += uint64(keyCount)
		if nextKey != nil && time.Now().After(stopTime) {
			response.ResumeKey = deletionCursor{cursor.ClusterID, cursor.BoundTS, nextKey}.encodeResumeKey(request.IsUnbounded)
			cancel()
		}
	}), cursor.NextKey, request.EndKey)
	if err == nil {
		response.ResumeKey = nil
	} else if response.ResumeKey == nil {
		return nil, err
	}
	return response, nil
}
