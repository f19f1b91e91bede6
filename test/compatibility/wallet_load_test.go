package compatibility

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"sync/atomic"
)

// startWalletLoad runs `perkv bench wallet` without a pause, in three concurrent series: both APIs of the old client, and the
// new client. A run fails the test if a call fails or a result is wrong. stopLoad waits until each series has completed a run
// that started after stopLoad was called.
func (c *processCluster) startWalletLoad() (stopLoad func()) {
	requireSuccess(c.t, c.runWalletMix(c.t.Context(), c.oldBinary, "batch", "1s")) // It loads the wallets.
	var isStopping atomic.Bool
	var series sync.WaitGroup
	c.t.Cleanup(series.Wait)
	// The durations differ, so that some client is always connected across each step.
	for _, run := range []struct{ binary, api, duration string }{
		{c.oldBinary, "batch", "7s"}, {c.oldBinary, "interactive", "5s"}, {c.newBinary, "batch", "6s"},
	} {
		series.Go(func() {
			for isLast := false; !isLast; {
				if isLast = isStopping.Load(); isLast {
					run.duration = "1s"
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

func (c *processCluster) runWalletMix(ctx context.Context, binary, api, duration string) error {
	output, err := c.runCommand(ctx, binary, "bench", "wallet", "--json", "--quiet", "--wallet-count", "2000", "--range-count", "4",
		"--rate", "50", "--concurrency", "1024", "--api", api, "--duration", duration)
	if err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	var result struct {
		ErrorCount     int `json:"error_count"`
		ViolationCount int `json:"violation_count"`
		TransferCount  int `json:"transfer_count"`
	}
	if err := json.Unmarshal(output, &result); err != nil || result.ErrorCount > 0 || result.ViolationCount > 0 || result.TransferCount == 0 {
		return fmt.Errorf("expected transfers, and no error or violation: %s", output)
	}
	return nil
}
