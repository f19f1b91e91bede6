package faults

import (
	"sync"
	"testing"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/workload"
)

// walletMix is a run of the wallet mix in the background.
type walletMix struct {
	t        *testing.T
	finished chan struct{}
	result   *workload.Result
	err      error
}

// startWalletMix returns once the wallets are loaded and the mix has run for one second.
func (c *cluster) startWalletMix(database *client.Client, config workload.Config) *walletMix {
	mix, started := &walletMix{t: c.t, finished: make(chan struct{})}, make(chan struct{})
	markStarted := sync.OnceFunc(func() { close(started) })
	config.OnSample = func(workload.Sample) { markStarted() }
	c.tasks.Go(func() {
		mix.result, mix.err = workload.Run(c.t.Context(), database, config)
		close(mix.finished)
		markStarted()
	})
	<-started
	return mix
}

// awaitResult fails the test if an answer was wrong or the ledgers could not be verified.
func (m *walletMix) awaitResult() *workload.Result {
	m.t.Helper()
	<-m.finished
	if m.result != nil && m.result.ViolationCount > 0 {
		m.t.Fatalf("the wallet mix has violation_count=%d: %q", m.result.ViolationCount, m.result.Violations)
	}
	requireNoError(m.t, "run the wallet mix", m.err)
	return m.result
}
