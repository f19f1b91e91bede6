package admission

import (
	"fmt"
	"testing"
	"time"
)

func TestSurgeOfCallersThatCancelKeepsTheGoodput(t *testing.T) {
	for _, test := range []struct {
		clientCount int
		surgeFactor float64
	}{{1, 3}, {48, 1.5}} {
		t.Run(fmt.Sprintf("client_count=%d,surge_factor=%g", test.clientCount, test.surgeFactor), func(t *testing.T) {
			config := modelConfig{
				storeCount: 1, clientCount: test.clientCount, capacity: 2000, latency: 10 * time.Millisecond, timeout: time.Second, hasNoDeadlines: true,
			}
			runModelTest(t, config, func(t *testing.T, m *overloadModel) {
				m.offerLoad(0.5, time.Second)
				m.offerLoad(test.surgeFactor, 3*time.Second)
				m.requireGoodput(t, m.offerLoad(test.surgeFactor, 3*time.Second), 0.8, 2)
				m.offerLoad(0.65, 4*time.Second)
				m.requireNoBacklog(t, 0.65)
			})
		})
	}
}
