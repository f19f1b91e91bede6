package incident

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/syncutil"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	outboxFileName = "incident-outbox"
	retryInterval  = 200 * time.Millisecond
	// finalDeliveryTimeout bounds the delay that undelivered reports add to the stop of a node.
	finalDeliveryTimeout = 500 * time.Millisecond
)

// Files is the part of a data directory that an Outbox needs.
type Files interface {
	ReadFile(name string) ([]byte, error)
	WriteFile(name string, content []byte) error
}

// Outbox holds the reports that one node id has yet to deliver. It is safe for concurrent use.
type Outbox struct {
	files    Files
	isActive func() bool
	logger   *slog.Logger
	wakeup   chan struct{}

	mutex   syncutil.IOMutex // Serializes the writers of pending and of the file.
	pending atomic.Pointer[pb.IncidentOutbox]
}

// OpenOutbox loads the reports in files. While isActive returns false, the outbox keeps reports only in memory.
func OpenOutbox(files Files, isActive func() bool, logger *slog.Logger) *Outbox {
	o := &Outbox{files: files, isActive: isActive, logger: logger, wakeup: make(chan struct{}, 1), mutex: syncutil.NewIOMutex()}
	stored := &pb.IncidentOutbox{}
	content, err := files.ReadFile(outboxFileName)
	if err == nil {
		err = stored.UnmarshalVT(content)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // A corrupt report must not keep the node's data out of service.
		logger.Error("undelivered incidents may be lost, because their file is unreadable", "error", err)
		stored.Reset()
	}
	o.pending.Store(stored)
	return o
}

// AddReport queues report, unless the outbox has one with its fingerprint. It changes nothing if it fails.
func (o *Outbox) AddReport(report *pb.IncidentReport) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	reports := slices.Clone(o.pending.Load().Reports)
	hasSameFingerprint := func(other *pb.IncidentReport) bool { return other.Incident.Fingerprint == report.Incident.Fingerprint }
	switch {
	case slices.ContainsFunc(reports, hasSameFingerprint):
		return nil
	case len(reports) < MaxCount:
		reports = append(reports, report)
	default:
		last := reports[MaxCount-1]
		reports[MaxCount-1] = &pb.IncidentReport{Incident: CountOmitted(last.Incident, report.Incident), DiscardedState: last.DiscardedState}
	}
	if err := o.replaceReports(reports); err != nil {
		return err
	}
	o.logger.Warn("reporting an incident", "kind", report.Incident.Kind, "description", DescribeIncident(report.Incident))
	syncutil.SendSignal(o.wakeup)
	return nil
}

// replaceReports requires mutex.
func (o *Outbox) replaceReports(reports []*pb.IncidentReport) error {
	replacement := &pb.IncidentOutbox{Reports: reports}
	if o.isActive() {
		content, err := replacement.MarshalVT()
		if err == nil {
			err = o.files.WriteFile(outboxFileName, content)
		}
		if err != nil {
			return err
		}
	}
	o.pending.Store(replacement)
	return nil
}

// DeliverReports passes each report to send, in order, until that succeeds. When ctx ends, it makes one last attempt, because the
// incident may be what stops the node. Only one goroutine may call it.
func (o *Outbox) DeliverReports(ctx context.Context, send func(context.Context, *pb.IncidentReport) error) {
	for ctx.Err() == nil {
		if o.sendPendingReports(ctx, send) {
			select {
			case <-o.wakeup:
			case <-ctx.Done():
			}
		} else {
			_ = retry.Sleep(ctx, retryInterval) // The loop checks ctx.
		}
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), finalDeliveryTimeout)
	defer cancel()
	o.sendPendingReports(ctx, send)
}

// sendPendingReports reports whether the outbox is empty.
func (o *Outbox) sendPendingReports(ctx context.Context, send func(context.Context, *pb.IncidentReport) error) bool {
	for len(o.pending.Load().Reports) > 0 {
		if !o.isActive() || send(ctx, o.pending.Load().Reports[0]) != nil {
			return false
		}
		o.mutex.Lock()
		remaining := o.pending.Load().Reports[1:]
		if o.replaceReports(remaining) != nil { // The next start repeats the report, and meta recognizes its fingerprint.
			o.pending.Store(&pb.IncidentOutbox{Reports: remaining})
		}
		o.mutex.Unlock()
	}
	return true
}
