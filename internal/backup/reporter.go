package backup

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	reportInterval = 500 * time.Millisecond
	reportTimeout  = 5 * time.Second
)

// formatFailure returns the text of err, which may be nil, for a report to meta.
func formatFailure(err error) string {
	if err == nil {
		return ""
	}
	return strings.ToValidUTF8(fmt.Sprintf("%.1000s", err), "?")
}

// restoreReporter sends the progress of a restore to meta, for the status and for a promotion.
type restoreReporter struct {
	mutex  sync.Mutex
	record *pb.RestoreRecord

	cancel    context.CancelFunc
	goroutine sync.WaitGroup
}

// startReporter follows the claim of the cluster, so the timestamp that it fetches exceeds that of a replaced run.
func (j *restoreJob) startReporter(ctx context.Context) *restoreReporter {
	r := &restoreReporter{record: &pb.RestoreRecord{
		State:    &pb.RestoreState{RestoreTs: j.marker.restoreTS, Phase: pb.RestorePhase_RESTORE_PHASE_LOADING},
		Location: strings.ToValidUTF8(j.Store.GetLocation(), "?"), SourceClusterId: j.marker.clusterID, AppliedTs: j.marker.appliedTS,
	}}
	if j.marker.stage == stageStandby { // A promotion must see that this run works.
		r.record.State = j.marker.getRangeState()
	}
	ctx, r.cancel = context.WithCancel(ctx)
	r.goroutine.Go(func() {
		runTS, err := j.session.Meta.GetTimestamp(ctx)
		for ; err == nil; err = retry.Sleep(ctx, reportInterval) {
			var report *pb.RestoreRecord
			r.updateRecord(func(record *pb.RestoreRecord) { report = record.CloneVT() })
			report.RunTs = runTS
			callContext, cancel := context.WithTimeout(ctx, reportTimeout)
			if err := j.session.Meta.Call(callContext, transport.MethodReportRestore, report, &pb.Empty{}); err != nil && ctx.Err() == nil {
				j.reportRetry(err)
			}
			cancel()
		}
	})
	return r
}

func (r *restoreReporter) updateRecord(update func(*pb.RestoreRecord)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(r.record)
}

func (r *restoreReporter) stopReports() {
	r.cancel()
	r.goroutine.Wait()
}
