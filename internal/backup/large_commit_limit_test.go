package backup_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/backup"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/testutil/knownbug"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
)

func newSmallMemoryConfig() testcluster.Config {
	return testcluster.Config{ConfigureNode: func(_ *testcluster.Node, config *node.Config) { config.MemoryLimit = 16 << 20 }}
}

// commitLargeTransaction returns once the backup has a commit whose locks exceed a quarter of that memory limit.
func (f *fixture) commitLargeTransaction() kv.Timestamp {
	var rows []string
	for index := range 15000 {
		rows = append(rows, fmt.Sprintf("large/%05d=%0200d", index, index))
	}
	commitTS := f.commitRows(rows...)
	f.waitForBackup(commitTS)
	return commitTS
}

func TestRestoreReplaysACommitAboveAQuarterOfTheMemoryLimit(t *testing.T) {
	testtier.RequireIntegration(t)
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		running := f.startBackup()
		f.commitLargeTransaction()
		lastTS := f.commitRows("large/00000=later")
		f.waitForBackup(lastTS)
		requireSuccess(f.t, running.stopProcess())
		target := startSite(f.t, newSmallMemoryConfig())
		_, err := f.restoreInto(f.t.Context(), target, 0, backup.Options{})
		requireSuccess(f.t, err)
		f.requireSourceRows(target, lastTS)
	})
}

func TestRestoreThatHasAppliedAPartOfACommitCannotEndBeforeIt(t *testing.T) {
	testtier.RequireIntegration(t)
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		running := f.startBackup()
		commitTS := f.commitLargeTransaction()
		requireSuccess(f.t, running.stopProcess())
		target := startSite(f.t, newSmallMemoryConfig())
		ctx, cancel := context.WithCancel(f.t.Context())
		defer cancel()
		var prewrittenSize atomic.Int64
		target.Network.SetObserver(func(_, _ string, frame simnet.FrameInfo) {
			if frame.Method == transport.MethodPrewrite && prewrittenSize.Add(int64(len(frame.Payload))) > 5<<19 { // The commit has 3 MiB.
				cancel()
			}
		})
		_, err := f.restoreInto(ctx, target, commitTS, backup.Options{})
		requireErrorIs(f.t, err, context.Canceled)
		_, err = f.restoreInto(f.t.Context(), target, commitTS-1, backup.Options{ChangesTarget: true})
		requireError(f.t, err, "its unfinished restore has reached")
		_, err = f.restoreInto(f.t.Context(), target, commitTS, backup.Options{})
		requireSuccess(f.t, err)
		f.requireSourceRows(target, commitTS)
	})
}

func TestStandbyReplaysACommitAboveAQuarterOfTheMemoryLimit(t *testing.T) {
	testtier.RequireIntegration(t)
	knownbug.ExpectFailure(t, "a standby that serves locks all keys of a commit at once", func() (violation error) {
		runFixture(t, testcluster.Config{}, func(f *fixture) {
			f.startBackup()
			standby, _ := f.startStandby(newSmallMemoryConfig())
			commitTS := f.commitLargeTransaction()
			time.Sleep(5 * time.Second)
			if status := standby.getStatus(); strings.Contains(status.Restore.Failure, "needs stores with a higher --memory-limit") {
				violation = fmt.Errorf("failure=%q: expected none", status.Restore.Failure)
				return
			}
			f.requireSourceRows(standby, commitTS)
		})
		return violation
	})
}
