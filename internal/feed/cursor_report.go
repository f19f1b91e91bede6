package feed

import (
	"context"
	"sync"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const cursorReportInterval = kv.ConsumerTimeout / 3

// startCursorReports keeps the lag of f in the metrics of its stores while it sends them no request, because it waits for its
// consumer, for meta or for another store.
func (f *Feed) startCursorReports(ctx context.Context) (stopReports func()) {
	ctx, cancel := context.WithCancel(ctx)
	var reporter sync.WaitGroup
	reporter.Go(func() {
		for retry.Sleep(ctx, cursorReportInterval) == nil {
			if !f.config.Monitor.hasConsumer() {
				continue
			}
			request := &pb.ReadChangesRequest{
				AfterTs: f.cursorTS.Load(), ConsumerId: f.consumerID, ConsumerName: f.config.ConsumerName, IsCursorReport: true,
			}
			for _, store := range *f.stores.Load() {
				f.router.NotifyStore(store, transport.MethodReadChanges, request, new(pb.ReadChangesResponse))
			}
		}
	})
	return func() {
		cancel()
		reporter.Wait()
	}
}
