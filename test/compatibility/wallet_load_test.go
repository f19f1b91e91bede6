package compatibility

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

const maxWalletMixDuration = 8 * time.Second

// startWalletLoad runs `perkv bench wallet` without a pause, in three concurrent series: both APIs of the old client, and the
// new client. A run fails the test if a call fails or a result is wrong. stopLoad waits until each series has completed a run
// with transfers that started after stopLoad was called.
func (c *processCluster) startWalletLoad() (stopLoad func()) {
	requireSuccess(c.t, c.runWalletMix(c.t.Context(), c.oldBinary, "batch", time.Second)) // It loads the wallets.
	var isStopping atomic.Bool
	var series sync.WaitGroup
	c.t.Cleanup(series.Wait)
	// The durations differ, so that some client is always connected across each step.
	for _, run := range []struct {
		binary, api string
		duration    time.Duration
	}{
		{c.oldBinary, "batch", 7 * time.Second}, {c.oldBinary, "interactive", 5 * time.Second}, {c.newBinary, "batch", 6 * time.Second},
	} {
		series.Go(func() {
			for isLast := false; !isLast; {
				if isLast = isStopping.Load(); isLast {
					run.duration = time.Second
				}
				if err := c.runWalletMix(c.t.Context(), run.binary, run.api, run.duration); c.t.Context().Err() != nil {
					return
				} else if err != nil {
					c.t.Errorf("wallet mix with api=%s is_old_client=%t: %v", run.api, run.binary == c.oldBinary, err)
					return
				}
			}
		})
	}
	return func() {
		isStopping.Store(true)
		series.Wait()
	}
}

// runWalletMix requires transfers, and no error or violation. transfer_count omits the transfers that succeed after the duration,
// as all do if the machine stalls, so a run without transfers is repeated for twice the duration, up to maxWalletMixDuration.
func (c *processCluster) runWalletMix(ctx context.Context, binary, api string, duration time.Duration) error {
	for ; ; duration *= 2 {
		output, err := c.runCommand(ctx, binary, "bench", "wallet", "--json", "--quiet", "--wallet-count", "2000", "--range-count", "4",
			"--rate", "50", "--concurrency", "1024", "--api", api, "--duration", duration.String())
		if err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		var result struct {
			ErrorCount     int `json:"error_count"`
			ViolationCount int `json:"violation_count"`
			TransferCount  int `json:"transfer_count"`
		}
		switch err := json.Unmarshal(output, &result); {
		case err != nil || result.ErrorCount > 0 || result.ViolationCount > 0:
			return fmt.Errorf("expected no error or violation: %s", output)
		case result.TransferCount > 0:
			return nil
		case 2*duration > maxWalletMixDuration:
			return fmt.Errorf("expected transfers within duration=%s: %s", duration, output)
		}
	}
}
