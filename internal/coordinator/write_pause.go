package coordinator

import (
	"context"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/routing"
	"github.com/perkv/perkv/internal/transport"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// MaxWritePause is the time after which a store ends a pause by itself. It is below the timeout of a prewrite.
const MaxWritePause = time.Second

// CanPauseWrites reports whether every store supports PauseWrites.
func (c *Coordinator) CanPauseWrites() bool { return c.isFeatureActive(version.WritePause) }

// PauseWrites requests that the stores of span delay new rows in it, until resume is called or MaxWritePause has passed. It
// does not wait for them, and safety must not depend on the pause. It requires CanPauseWrites, and a unique pauseID.
func (c *Coordinator) PauseWrites(ctx context.Context, pauseID uint64, span *pb.KeySpan) (resume func(), err error) {
	stores := map[routing.Store]struct{}{} // Followers are included, because they may become leaders.
	for key := span.StartKey; kv.IsBeforeEnd(key, span.EndKey); {
		route, err := c.router.LocateKey(ctx, key)
		if err != nil {
			return nil, err
		}
		for _, store := range route.ListStores() {
			stores[store] = struct{}{}
		}
		if key = route.Range.EndKey; len(key) == 0 {
			break
		}
	}
	notifyStores := func(request *pb.PauseWritesRequest) {
		for store := range stores {
			c.router.NotifyStore(store, transport.MethodPauseWrites, request, &pb.Empty{})
		}
	}
	notifyStores(&pb.PauseWritesRequest{PauseId: pauseID, Span: span})
	return func() { notifyStores(&pb.PauseWritesRequest{PauseId: pauseID}) }, nil
}
