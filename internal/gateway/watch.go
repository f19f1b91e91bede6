package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/feed"
	"github.com/perkv/perkv/internal/security"
	pb "github.com/perkv/perkv/proto/gateway"
)

// feedPosition is a pb.WatchRequest that can be compared. Its options have no hold, because each call sets that itself.
type feedPosition struct {
	startKey, endKey, holdName string
	options                    client.WatchOptions
	skipCount                  uint32
}

// hasSameConsumer reports whether p and other differ at most in their cursors and their ends.
func (p feedPosition) hasSameConsumer(other feedPosition) bool {
	other.options.After, other.options.Until, other.skipCount = p.options.After, p.options.Until, p.skipCount
	return p == other
}

func decodeWatchRequest(request *pb.WatchRequest) (feedPosition, error) {
	switch {
	case request.SkipCount > 0 && request.AfterTs == 0:
		return feedPosition{}, fmt.Errorf("%w: skip_count=%d requires after_ts", client.ErrInvalidArgument, request.SkipCount)
	case (request.HoldName == "") != (request.HoldTtlMs == 0):
		return feedPosition{}, fmt.Errorf("%w: hold_name=%.64q hold_ttl_ms=%d: expected both or neither",
			client.ErrInvalidArgument, request.HoldName, request.HoldTtlMs)
	}
	return feedPosition{string(request.StartKey), string(request.EndKey), request.HoldName, client.WatchOptions{
		After: client.Timestamp(request.AfterTs), Until: client.Timestamp(request.UntilTs),
		IncludePreviousValue: request.IncludePreviousValue, ClusterID: request.ClusterId,
	}, request.SkipCount}, nil
}

// openFeed returns a feed at the position of request. The caller passes it to s.feeds.parkFeed or closeFeed.
func (s *service) openFeed(ctx context.Context, request *pb.WatchRequest) (*changeFeed, error) {
	position, err := decodeWatchRequest(request)
	if err != nil {
		return nil, err
	}
	database, err := s.getClient(ctx)
	if err != nil {
		return nil, err
	}
	position.options.ClusterID = cmp.Or(position.options.ClusterID, database.GetClusterID())
	taken, hasBacklog := s.feeds.takeParkedFeed(position, false)
	if taken == nil && hasBacklog && s.isCursorValid(ctx, database, position) {
		taken, _ = s.feeds.takeParkedFeed(position, true)
	}
	if taken != nil {
		return taken, nil
	}
	return s.feeds.startFeed(database, position)
}

// isCursorValid reports whether the cluster would accept a new feed at position, which a feed that moves there never asks. It reads the
// empty interval at the cursor.
func (s *service) isCursorValid(ctx context.Context, database *client.Client, position feedPosition) bool {
	ctx, cancel := context.WithTimeout(feed.WithMonitor(ctx, feed.NewMonitor(position.holdName)), s.config.RequestTimeout/2)
	defer cancel()
	position.options.Until = position.options.After
	for _, err := range database.WatchChanges(ctx, []byte(position.startKey), []byte(position.endKey), position.options) {
		return err == nil
	}
	return false
}

// WatchPage continues the feed of the previous call if this gateway still has it, which saves sorting a backlog again.
func (s *service) WatchPage(ctx context.Context, request *pb.WatchRequest) (*pb.WatchResponse, error) {
	role := ctx.Value(requestChargeKey{}).(*requestCharge).callerRole
	if request.HoldName != "" && s.config.TLS != nil && role < security.RoleClient {
		return nil, fmt.Errorf("%w: hold_name requires the %s role: the certificate has the %s role",
			client.ErrPermissionDenied, security.RoleClient, role)
	}
	feed, err := s.openFeed(ctx, request)
	if err != nil {
		return nil, err
	}
	page, err := feed.readPage(ctx, convertMilliseconds(request.HoldTtlMs))
	if feed.hasEnded() {
		s.feeds.closeFeed(feed)
	} else {
		s.feeds.parkFeed(feed, s.config.IdleTimeout)
	}
	if errors.Is(err, errFeedBehindCursor) { // Each repetition has closed a parked feed.
		return s.WatchPage(ctx, request)
	}
	return page, err
}

// streamChanges sends a message at least once in each RequestTimeout. It returns the error of sendPage, or what
// convertReadError makes of a failed read.
func (s *service) streamChanges(
	ctx context.Context, request *pb.WatchRequest, convertReadError func(error) error, sendPage func(*pb.WatchResponse) error,
) error {
	if request.HoldName != "" {
		return convertReadError(fmt.Errorf("%w: WatchChanges cannot tell which messages the caller has processed, "+
			"so it takes no hold_name: use WatchPage", client.ErrInvalidArgument))
	}
	openContext, cancel := context.WithTimeout(ctx, s.config.RequestTimeout)
	feed, err := s.openFeed(openContext, request)
	cancel()
	if err != nil {
		return convertReadError(err)
	}
	defer s.feeds.closeFeed(feed)
	for {
		readContext, cancel := context.WithTimeout(ctx, s.config.RequestTimeout)
		page, err := feed.readPage(readContext, 0)
		cancel()
		if err := cmp.Or(ctx.Err(), err); err != nil {
			return convertReadError(err)
		}
		if err := sendPage(page); err != nil || feed.hasEnded() {
			return err
		}
		select {
		case <-s.stopping:
			return convertReadError(fmt.Errorf("%w: the gateway is stopping: resume at another", client.ErrUnavailable))
		default:
		}
	}
}
