package meta

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/event"
	"github.com/perkv/perkv/internal/eventlog"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/transport"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// historyInterval is the period of each task of an eventHistory. It is below event.MaxGap, so a lasting state is one event.
	historyInterval = time.Second
	// sampleSaveInterval is the time between two writes of a history without new events.
	sampleSaveInterval = time.Minute
)

// eventHistory connects the eventlog.Log of a member to the reports, the disk and the peers. It is safe for concurrent use.
type eventHistory struct {
	member  *member
	log     *eventlog.Log
	metrics *eventlog.Metrics
	sampler eventlog.Sampler
	nodes   atomic.Pointer[eventlog.NodeIndex] // Never nil.
}

func newEventHistory(m *member) *eventHistory {
	h := &eventHistory{member: m, log: eventlog.NewLog(), metrics: eventlog.NewMetrics()}
	h.nodes.Store(eventlog.NewNodeIndex(m.machine.getState().Nodes))
	return h
}

// startTasks runs the disk and the peers apart from each other, so that either may hang. It needs no leader.
func (h *eventHistory) startTasks() {
	h.member.goroutines.Go(h.runCollection)
	h.member.goroutines.Go(h.runFiles)
	h.member.goroutines.Go(h.runPulls)
}

// isActive reports whether the member may write the files and query its peers. Until then the history is only in memory.
func (h *eventHistory) isActive() bool {
	return h.member.server.directory.GetFeatures().IsActive(version.EventHistory)
}

func (h *eventHistory) addEvents(events []*pb.Event) {
	h.metrics.CountEvents(events)
	h.log.AddEvents(events)
}

// receiveNodeReport records report, which may be nil.
func (h *eventHistory) receiveNodeReport(report *pb.EventReport, sender event.Node) {
	if report != nil {
		h.addEvents(eventlog.CleanReport(report, sender, h.nodes.Load(), time.Now()).Events)
	}
}

// receiveClientReport records report, which may be nil. Its events pass through the member's log, because a client may have none.
func (h *eventHistory) receiveClientReport(report *pb.EventReport) {
	if report == nil {
		return
	}
	report = eventlog.CleanReport(report, event.Node{}, h.nodes.Load(), time.Now())
	for _, slowCall := range report.Events {
		h.member.server.pool.Events.RecordEvent(slowCall)
	}
	if report.Load != nil {
		h.log.AddLoad(report.Load)
		h.sampler.AddLoad(report.Load)
		h.metrics.AddLoad(report.Load)
	}
}

// runCollection records the events of this process and, on a leader, the state of the cluster.
func (h *eventHistory) runCollection() {
	m := h.member
	var observer clusterObserver
	for retry.Sleep(m.ctx, historyInterval) == nil {
		h.nodes.Store(eventlog.NewNodeIndex(m.machine.getState().Nodes))
		h.receiveNodeReport(m.server.pool.Events.TakeReport(), event.Node{ID: m.nodeID, Address: m.server.config.AdvertiseAddress})
		if l := m.leader.Load(); l != nil {
			events, statistics := observer.observeCluster(l, time.Now())
			h.addEvents(events)
			if sample := h.sampler.AddMeasurement(statistics, time.Now()); sample != nil {
				h.log.AddSample(sample)
			}
		}
	}
}

// runFiles loads the history, and saves it until the member stops.
func (h *eventHistory) runFiles() {
	m := h.member
	if err := h.log.LoadFiles(m.server.directory); err != nil {
		m.server.logger.Warn("a part of the event history is unreadable", "error", err)
	}
	saveTime, hasFailed := time.Now(), false
	for isRunning := true; isRunning; {
		isRunning = retry.Sleep(m.ctx, historyInterval) == nil
		isDue := !isRunning || time.Since(saveTime) >= sampleSaveInterval || !hasFailed && h.log.HasUnsavedEvents()
		// The space and the time of a failing disk are left to the Raft log.
		if !isDue || !h.isActive() || !m.isStarted.Load() || m.isDiskFull.Load() || m.host.IsDiskSlow() {
			continue
		}
		err := h.log.SaveFiles(m.server.directory)
		if err != nil && !hasFailed {
			m.server.logger.Warn("the event history cannot be saved, and stays in memory", "error", err)
		}
		saveTime, hasFailed = time.Now(), err != nil
	}
}

// runPulls copies the blocks that have changed at the other members.
func (h *eventHistory) runPulls() {
	m, requests := h.member, map[kv.NodeID]*pb.PullHistoryRequest{}
	for retry.Sleep(m.ctx, historyInterval) == nil {
		previousRequests := requests
		requests = map[kv.NodeID]*pb.PullHistoryRequest{}
		for record := range m.machine.getState().ListMembers() {
			if address := m.resolveAddress(record.NodeId); record.NodeId != m.nodeID && address != "" && h.isActive() {
				requests[record.NodeId] = h.pullBlocks(address, previousRequests[record.NodeId])
			}
		}
	}
}

// pullBlocks sends request, which is nil at first, and returns the next one.
func (h *eventHistory) pullBlocks(address string, request *pb.PullHistoryRequest) *pb.PullHistoryRequest {
	if request == nil {
		request = &pb.PullHistoryRequest{}
	}
	peer, response := h.member.server.pool.GetPeer(address, transport.LaneBulk), &pb.HistoryBlocks{}
	if peer.Call(h.member.ctx, transport.MethodPullHistory, request, response, probeTimeout) != nil {
		return request
	}
	h.log.MergeBlocks(response.Blocks)
	return response.NextRequest
}

// requireHistory runs serve on any member that has an id.
func requireHistory[Request, Response any](s *Server, serve func(*eventHistory, *Request, *Response) error) serveFunc[Request, Response] {
	return func(_ context.Context, request *Request, response *Response) error {
		m := s.member.Load()
		if m == nil {
			return kv.NewError(pb.Code_CODE_UNAVAILABLE, "meta member %s: %v", s.config.AdvertiseAddress, s.CheckHealth())
		}
		return serve(m.history, request, response)
	}
}

func (h *eventHistory) servePull(request *pb.PullHistoryRequest, response *pb.HistoryBlocks) error {
	h.log.ServePull(request, response)
	return nil
}

func (h *eventHistory) getHistory(request *pb.GetHistoryRequest, response *pb.GetHistoryResponse) error {
	if request.DurationMs <= 0 {
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "duration_ms=%d: expected a positive duration", request.DurationMs)
	}
	h.log.GetHistory(time.Duration(min(request.DurationMs, eventlog.Retention.Milliseconds()))*time.Millisecond, response)
	return nil
}
