package routing

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/perkv/perkv/internal/event"
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestRetriesAreNotAttributedToAFollowerThatRedirects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder, trace := event.NewRecorder(event.Config{}), new(event.Trace)
		ctx := trace.Start(t.Context(), recorder.ReadClock())
		recordRetry(ctx, &node{id: 4}, kv.NewError(pb.Code_CODE_NOT_LEADER, "node 5 leads"))
		recordRetry(ctx, &node{id: 5}, kv.NewError(pb.Code_CODE_NOT_SENT, "not connected"))
		time.Sleep(time.Second)
		recorder.FinishTrace(trace, event.StageRead)
		recorder.Close()
		if events := recorder.TakeReport().GetEvents(); len(events) != 1 || events[0].NodeId != 5 || events[0].Cause != event.StageRetry {
			t.Errorf("events=%v: expected one, with retries for node_id=5", events)
		}
	})
}
