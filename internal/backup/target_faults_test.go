package backup_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/backup"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/faultstore"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// startFaults restarts one random node at a time, and splits ranges.
func (s *site) startFaults() *process {
	return startProcess(s.t, func(ctx context.Context) error {
		for retry.Sleep(ctx, rand.N(300*time.Millisecond)) == nil {
			splitContext, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
			_ = s.SplitRange(splitContext, fmt.Appendf(nil, "m%04d", rand.IntN(60))) // It may meet an election.
			cancel()
			nodes := s.ListNodes()
			failed := nodes[rand.IntN(len(nodes))]
			failed.CutPower(0)
			time.Sleep(rand.N(time.Second))
			if err := errors.Join(failed.Start(), retry.WaitUntil(s.t.Context(), failed.CheckHealth)); err != nil {
				return err
			}
		}
		return nil
	})
}

func TestRestoreAndPromotionOutlastRandomFaultsOfTheirCluster(t *testing.T) {
	testtier.RequireIntegration(t)
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		writer := f.startWriter()
		running := f.startBackup()
		// Slow reads spread a restore over several faults.
		slowStore := f.store.NewView()
		slowStore.SetInterceptor(func(call faultstore.Call) error {
			time.Sleep(rand.N(500 * time.Millisecond))
			return call.Run()
		})
		config := testcluster.Config{MetaCount: 3, StoreCount: 3}
		standby := startSite(f.t, config)
		faults := standby.startFaults()
		f.startApplier(standby.session)
		for range 3 {
			standby.waitForStandby(f.fetchTimestamp())
		}
		promotedTS := standby.promoteStandby()
		requireSuccess(f.t, errors.Join(faults.stopProcess(), writer.stopProcess(), running.stopProcess()))
		f.requireSourceRows(standby, promotedTS)
		standby.Close()

		target := startSite(f.t, config)
		faults = target.startFaults()
		_, err := f.restoreInto(f.t.Context(), target, promotedTS, backup.Options{Store: slowStore})
		requireSuccess(f.t, errors.Join(err, faults.stopProcess()))
		f.requireSourceRows(target, promotedTS)
	})
}
