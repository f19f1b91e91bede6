package admission

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perkv/perkv/internal/testutil/testtier"
)

func runModelTest(t *testing.T, config modelConfig, test func(*testing.T, *overloadModel)) {
	testtier.RequireIntegration(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { runModel(t.Context(), config, func(m *overloadModel) { test(t, m) }) })
}

// requireGoodput checks the phase with statistics. minShare refers to the capacity.
func (m *overloadModel) requireGoodput(t *testing.T, statistics modelStatistics, minShare, maxAttemptsPerCommit float64) {
	t.Helper()
	share, attemptsPerCommit := statistics.getGoodput()/m.capacity, statistics.getAttemptsPerCommit()
	t.Logf("goodput_share=%.2f attempts_per_commit=%.2f", share, attemptsPerCommit)
	if share < minShare || attemptsPerCommit > maxAttemptsPerCommit {
		t.Errorf("expected at least goodput_share=%g and at most attempts_per_commit=%g", minShare, maxAttemptsPerCommit)
	}
}

// requireNoBacklog checks that calls at loadFactor succeed without a wait.
func (m *overloadModel) requireNoBacklog(t *testing.T, loadFactor float64) {
	t.Helper()
	if statistics := m.offerLoad(loadFactor, time.Second); statistics.failureCount > 0 || statistics.getP99() > 8*m.latency {
		t.Errorf("failure_count=%d p99=%v: expected 0 and at most %v", statistics.failureCount, statistics.getP99(), 8*m.latency)
	}
}

func TestSurgeKeepsTheGoodputOfAnyNumberOfClients(t *testing.T) {
	for _, test := range []struct {
		clientCount                                 int
		surgeFactor, minShare, maxAttemptsPerCommit float64
	}{{1, 3, 0.95, 1.1}, {48, 1.5, 0.9, 1.4}, {48, 10, 0.75, 2}, {200, 3, 0.75, 2.5}} {
		t.Run(fmt.Sprintf("client_count=%d,surge_factor=%g", test.clientCount, test.surgeFactor), func(t *testing.T) {
			config := modelConfig{storeCount: 1, clientCount: test.clientCount, capacity: 2000, latency: 10 * time.Millisecond, timeout: 2 * time.Second}
			runModelTest(t, config, func(t *testing.T, m *overloadModel) {
				m.offerLoad(0.5, time.Second)
				m.offerLoad(test.surgeFactor, 2*time.Second)
				m.requireGoodput(t, m.offerLoad(test.surgeFactor, 3*time.Second), test.minShare, test.maxAttemptsPerCommit)
				m.offerLoad(0.3, 5*time.Second)
				m.requireNoBacklog(t, 0.5)
			})
		})
	}
}

func TestBacklogOfAStallDrainsAtFullGoodput(t *testing.T) {
	for _, includesOracle := range []bool{false, true} {
		t.Run(fmt.Sprint("includes_oracle=", includesOracle), func(t *testing.T) {
			config := modelConfig{storeCount: 1, clientCount: 48, capacity: 2000, latency: 10 * time.Millisecond, timeout: 20 * time.Second}
			runModelTest(t, config, func(t *testing.T, m *overloadModel) {
				const loadFactor = 0.6
				m.offerLoad(loadFactor, time.Second)
				phases := []modelStatistics{
					m.pauseStores(loadFactor, 3*time.Second, includesOracle), m.offerLoad(loadFactor, 2*time.Second),
					m.offerLoad(loadFactor, 2*time.Second), m.offerLoad(loadFactor, 7*time.Second),
				}
				m.requireGoodput(t, phases[2], 0.8, 1.8)
				for index, phase := range phases {
					if phase.failureCount > 0 {
						t.Errorf("failure_count=%d in phase index=%d: expected 0", phase.failureCount, index)
					}
				}
				m.requireNoBacklog(t, loadFactor)
			})
		})
	}
}

func TestStoreThatRejectsEverythingGetsOnlyProbesAndDelaysNoOther(t *testing.T) {
	for _, storeCount := range []int{3, 12} {
		t.Run(fmt.Sprint("store_count=", storeCount), func(t *testing.T) {
			config := modelConfig{storeCount: storeCount, clientCount: 4, capacity: 3000, latency: 10 * time.Millisecond, timeout: 2 * time.Second}
			runModelTest(t, config, func(t *testing.T, m *overloadModel) {
				const loadFactor = 0.6
				m.offerLoad(loadFactor, time.Second)
				m.stores[0].rejectsEverything.Store(true)
				m.offerLoad(loadFactor, 2*time.Second)
				m.requireGoodput(t, m.offerLoad(loadFactor, 2*time.Second), 0.85*loadFactor*float64(storeCount-1)/float64(storeCount), 1.05)
				m.stores[0].rejectsEverything.Store(false)
				m.offerLoad(loadFactor, 3*time.Second)
				m.requireNoBacklog(t, loadFactor)
			})
		})
	}
}

func TestStartFromNoLoadOnASlowNetworkDelaysNoCall(t *testing.T) {
	config := modelConfig{storeCount: 12, clientCount: 4, capacity: 10_000, latency: 30 * time.Millisecond, timeout: time.Second}
	runModelTest(t, config, func(t *testing.T, m *overloadModel) {
		m.requireNoBacklog(t, 0.7)
		m.requireNoBacklog(t, 0.7)
	})
}
