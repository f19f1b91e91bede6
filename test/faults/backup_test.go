package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/backup"
	"github.com/perkv/perkv/internal/history/driver"
	"github.com/perkv/perkv/internal/objectstore"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// knownGapPattern matches the events of two open bugs: an incident has no start for the comparison, or GC has passed it. checkIncidents
// rejects every incident but peer_lost.
var knownGapPattern = regexp.MustCompile("^the log has a gap .*: see incident [0-9]+ of `perkv incident list`($|: snapshot too old: )")

// startBackup runs a continuous backup and a standby. finishBackup promotes that and restores a random time, and adds their rows
// to the history of workload.
func (r *round) startBackup(workload *driver.Driver) (finishBackup func()) {
	options := backup.Options{Store: objectstore.NewDirectory(objectstore.NewDiskFS(), filepath.Join(r.directory, fmt.Sprint("backup", r.index)))}
	var hasOtherGap atomic.Bool
	options.ReportEvent = func(line string) {
		if knownGapPattern.MatchString(line) {
			r.t.Logf("EXPECTED FAILURE (see journal/bugs/lost-peer-causes-no-gap.md): %s", line)
			r.knownGapCount.Add(1)
		} else if strings.HasPrefix(line, "the log has a gap") {
			r.t.Log(line)
			hasOtherGap.Store(true)
		}
	}
	ctx, cancel := context.WithCancel(r.t.Context())
	var processes errgroup.Group
	stopProcesses := func() error { cancel(); return processes.Wait() }
	standby, closeStandby := r.startTarget()
	r.t.Cleanup(func() { _ = stopProcesses() }) // The test has already failed, unless finishBackup has run.
	processes.Go(func() error {
		_, err := backup.RunContinuousBackup(ctx, r.session, backup.ContinuousOptions{
			Options: options, FullInterval: r.duration / 2, Retention: time.Hour, HoldTTL: time.Hour,
		})
		return err
	})
	r.waitForBackup(options)
	processes.Go(func() error {
		_, err := backup.FollowBackup(ctx, standby, options)
		return err
	})
	return func() {
		windows := r.waitForBackup(options).Windows
		if len(windows) > 1 && hasOtherGap.Load() {
			r.t.Errorf("windows=%v: expected no gap beside the known one", windows)
		}
		r.waitUntil("the standby has caught up and is promoted", func(ctx context.Context) error {
			if status, err := standby.GetStatus(ctx); err != nil || status.Restore == nil || status.Restore.AppliedTS < windows[0].LastTS {
				return errors.Join(err, errors.New("the standby is behind"))
			}
			promotion, err := backup.PromoteStandby(ctx, standby, backup.PromotionOptions{WaitsForApplier: len(windows) == 1})
			if err != nil {
				return err
			}
			return workload.ReadCopy(ctx, standby.Client, client.Timestamp(promotion.Timestamp))
		})
		if err := stopProcesses(); err != nil {
			r.t.Logf("stop the backup: %v", err) // Its last upload has a timeout.
		}
		closeStandby()
		r.waitUntil("the backup is unregistered", func(ctx context.Context) error {
			return backup.UnregisterBackup(ctx, r.session, options.Store.GetLocation())
		})
		for _, window := range windows {
			target, closeTarget := r.startTarget()
			defer closeTarget()
			ts := window.FirstTS + rand.New(rand.NewPCG(r.seed, 0)).Uint64N(window.LastTS-window.FirstTS+1)
			_, err := backup.RestoreBackup(r.t.Context(), target, backup.RestoreOptions{Options: options, TargetTS: ts})
			requireNoError(r.t, "restore a random time", err)
			requireNoError(r.t, "read the restored cluster", workload.ReadCopy(r.t.Context(), target.Client, client.Timestamp(ts)))
		}
	}
}

// startTarget starts an empty cluster in this process.
func (r *round) startTarget() (session *admin.Session, closeTarget func()) {
	target := testcluster.StartLoopback(r.t, testcluster.Config{MetaCount: 1, StoreCount: 1, Settings: &pb.ClusterSettings{ReplicaCount: 1}})
	return &admin.Session{Connection: target.Admin, Client: target.MustNewClient(r.t)}, target.Close
}

// waitForBackup returns once the backup can restore the present.
func (r *round) waitForBackup(options backup.Options) (listing backup.Listing) {
	r.waitUntil("the backup has reached the present", func(ctx context.Context) error {
		endTS, err := r.session.Meta.GetTimestamp(ctx)
		if err != nil {
			return err
		}
		return retry.WaitUntil(ctx, func() (err error) {
			listing, err = backup.ListBackup(ctx, options)
			// The backup's hold outlasts every fault, so it has no other gap. A new base is a further window only until the log reaches it.
			windows, maxCount := listing.Windows, 1+int(r.knownGapCount.Load())
			if err == nil && (len(windows) == 0 || len(windows) > maxCount || windows[len(windows)-1].LastTS < endTS) {
				err = fmt.Errorf("windows=%v: expected at most %d, of which the last reaches %d", windows, maxCount, endTS)
			}
			return err
		})
	})
	return listing
}
