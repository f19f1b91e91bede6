package gateway

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/metaclient"
	pb "github.com/perkv/perkv/proto/gateway"
	"github.com/perkv/perkv/proto/perkvpb"
)

// maxUnixSeconds is in the year 2106 as seconds, and in 1970 as milliseconds.
const maxUnixSeconds = math.MaxUint32

func (s *service) CreateHold(ctx context.Context, request *pb.CreateHoldRequest) (*pb.CreateHoldResponse, error) {
	database, err := s.getClient(ctx)
	if err != nil {
		return nil, err
	}
	var ts client.Timestamp
	switch selected := request.Time.(type) {
	case *pb.CreateHoldRequest_ReadTs:
		ts = client.Timestamp(selected.ReadTs)
	case *pb.CreateHoldRequest_UnixTimeMs:
		if ts = client.NewTimestamp(time.UnixMilli(selected.UnixTimeMs)); ts.GetTime().UnixMilli() != selected.UnixTimeMs ||
			selected.UnixTimeMs <= maxUnixSeconds {
			return nil, fmt.Errorf("%w: unix_time_ms=%d is out of range: expected milliseconds since 1970, not seconds or microseconds",
				client.ErrInvalidArgument, selected.UnixTimeMs)
		}
	default:
		snapshot, err := database.OpenSnapshot(ctx)
		if err != nil {
			return nil, err
		}
		defer snapshot.Close()
		ts = snapshot.GetTimestamp()
	}
	ctx = metaclient.WithUnorderedCall(ctx, &perkvpb.UnorderedHoldCall{IsPresent: request.Time == nil, TtlMs: request.TtlMs})
	return &pb.CreateHoldResponse{ReadTs: uint64(ts)}, database.CreateHold(ctx, request.Name, ts, convertMilliseconds(request.TtlMs))
}

// convertMilliseconds limits its result to the longest time.Duration.
func convertMilliseconds(milliseconds uint64) time.Duration {
	return time.Duration(min(milliseconds, math.MaxInt64/uint64(time.Millisecond))) * time.Millisecond
}

func (s *service) DeleteHold(ctx context.Context, request *pb.DeleteHoldRequest) (*pb.DeleteHoldResponse, error) {
	database, err := s.getClient(ctx)
	if err != nil {
		return nil, err
	}
	ctx = metaclient.WithUnorderedCall(ctx, &perkvpb.UnorderedHoldCall{CallerTs: request.RequestTs})
	return &pb.DeleteHoldResponse{}, database.DeleteHold(ctx, request.Name)
}
