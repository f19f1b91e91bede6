package backup_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/knownbug"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// losePeer lets two of the three stores commit "b=2", and calls storeCommit. Both then crash, and one is declared lost. If isDiskOld,
// the other returns without that commit.
func (f *fixture) losePeer(isDiskOld bool, storeCommit func(commitTS kv.Timestamp)) {
	f.t.Helper()
	ctx, source := f.t.Context(), f.source
	holder, err := source.FindRangeLeader(ctx, []byte("b"))
	requireSuccess(f.t, err)
	followers := scenario.ExcludeNodes(source.ListStores(), holder)
	restarted, lagging := followers[0], followers[1]
	holderID, err := source.GetNodeID(ctx, holder)
	requireSuccess(f.t, err)
	lagging.Kill()
	time.Sleep(2 * time.Second)
	// Meta records no log position that would reveal the old disk.
	source.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
		return simnet.Action{Drop: frame.Method == transport.MethodStoreHeartbeat}
	})
	time.Sleep(10 * time.Millisecond)
	image := restarted.CopyDisk()
	storeCommit(f.commitRows("b=2"))
	holder.Kill()
	if restarted.Kill(); isDiskOld {
		restarted.RestoreDisk(image)
		f.versions = f.versions[:len(f.versions)-1]
	}
	source.Network.SetFilter(nil)
	requireSuccess(f.t, restarted.Start())
	requireSuccess(f.t, lagging.Start())
	requireSuccess(f.t, retry.WaitUntil(ctx, func() error {
		return source.Admin.Meta.Call(ctx, transport.MethodDeclareNodeLost, &pb.DeclareNodeLostRequest{NodeId: holderID}, &pb.Empty{})
	}))
	source.waitForStatus("the incident is reported", func(status *admin.Status) bool { return hasProblem(status, "without the log of the lost store") })
}

// runForEachCopy calls test once with a commit that only the log holds, and once with one that only the first base holds.
func runForEachCopy(t *testing.T, isDiskOld bool, test func(*fixture)) {
	testtier.RequireIntegration(t)
	for _, isInBase := range []bool{false, true} {
		t.Run(fmt.Sprint("is_in_base=", isInBase), func(t *testing.T) {
			runFixture(t, testcluster.Config{StoreCount: 3}, func(f *fixture) {
				if !isInBase {
					f.startBackup()
					time.Sleep(2 * time.Second) // The next commit raises the range's complete_ts above the base.
				}
				f.commitRows("a=1", "b=1")
				for _, store := range f.source.ListStores() { // A graceful stop flushes the checkpoint.
					requireSuccess(f.t, store.Stop())
					requireSuccess(f.t, store.Start())
					requireSuccess(f.t, f.source.WaitUntilHealthy(f.t.Context()))
				}
				f.losePeer(isDiskOld, func(commitTS kv.Timestamp) {
					if isInBase {
						f.startUploader()
					}
					f.waitForBackup(commitTS)
				})
				test(f)
			})
		})
	}
}

func TestIncidentOfALostPeerCausesAGap(t *testing.T) {
	runForEachCopy(t, true, func(f *fixture) {
		laterTS := f.commitRows("a=3")
		f.waitForBackup(laterTS)
		waitUntil(f.t, "a base follows the gap", func() bool { return len(f.listBackup().Windows) == 2 })
		lastTS := f.fetchTimestamp()
		f.waitForBackup(lastTS)
		f.requireRestore(lastTS)
	})
}

func TestLostPeerThatLosesNoCommitCausesNoGap(t *testing.T) {
	runForEachCopy(t, false, func(f *fixture) { f.requireOneWindow(f.commitRows("a=3")) })
}

func TestLostPeerWithoutABoundCausesAGapOnlyForRanges(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		f.startBackup()
		reportIncident := func(fingerprint uint64, ranges ...*pb.AffectedRange) {
			report := &pb.IncidentReport{Incident: &pb.Incident{Fingerprint: fingerprint, Kind: pb.IncidentKind_INCIDENT_KIND_PEER_LOST, Ranges: ranges}}
			requireSuccess(f.t, f.source.Admin.Meta.Call(f.t.Context(), transport.MethodReportIncident, report, &pb.Empty{}))
		}
		reportIncident(1) // Meta holds no commit.
		f.requireOneWindow(f.commitRows("a=1"))
		reportIncident(2, &pb.AffectedRange{RangeId: 1}) // A store of cluster version 2 reports no first_uncertain_ts.
		waitUntil(f.t, "a base follows the gap", func() bool { return len(f.listBackup().Windows) == 2 })
	})
}

// The backup's hold is at its cursor, and the comparison begins at the range's earlier checkpoint.
func TestLostPeerCausesNoGapWithAShortRetention(t *testing.T) {
	testtier.RequireIntegration(t)
	knownbug.ExpectFailure(t, "GC passes the start of the comparison", func() (violation error) {
		runFixture(t, testcluster.Config{StoreCount: 3, Settings: &pb.ClusterSettings{GcRetentionMs: 2000}}, func(f *fixture) {
			var gapEvent atomic.Value
			f.options.ReportEvent = func(line string) {
				if strings.Contains(line, "`perkv incident list`: snapshot too old: ") {
					gapEvent.Store(line)
				}
			}
			f.startBackup()
			f.commitRows("a=1", "b=1")
			time.Sleep(10 * time.Second)
			f.losePeer(false, f.waitForBackup)
			f.waitForBackup(f.commitRows("a=3"))
			if line := gapEvent.Load(); line != nil {
				violation = fmt.Errorf("%s", line)
			}
		})
		return violation
	})
}
