package admission

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perkv/perkv/internal/testutil/knownbug"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

func TestSurgeOfMoreClientsThanAStoreAdmitsKeepsTheGoodput(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	const surgeFactor, minShare = 3, 0.85
	config := modelConfig{storeCount: 1, clientCount: 600, capacity: 2000, latency: 10 * time.Millisecond, timeout: 2 * time.Second}
	knownbug.ExpectFailure(t, "the limit of a client does not fall below one call", func() (err error) {
		synctest.Test(t, func(t *testing.T) {
			runModel(t.Context(), config, func(m *overloadModel) {
				m.offerLoad(surgeFactor, time.Second)
				if share := m.offerLoad(surgeFactor, 2*time.Second).getGoodput() / config.capacity; share < minShare {
					err = fmt.Errorf("goodput_share=%.2f: expected at least %g", share, minShare)
				}
			})
		})
		return err
	})
}
