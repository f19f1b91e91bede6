package scenarios

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

func TestCriticalFollowerTakesASnapshotThatCompressesBetterThanItsReplica(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	const valueCount, valueSize = 32, 64 << 10
	runWithCriticalFollower(t, func(s *scenario.Scenario) {
		value, random := make([]byte, valueSize), rand.NewChaCha8([32]byte{})
		for index := range valueCount {
			_, _ = random.Read(value)
			s.SetValues(string(value), fmt.Sprint("key", index))
		}
	}, func(s *scenario.Scenario) {
		for index := range valueCount {
			s.SetValues(strings.Repeat("v", valueSize/2), fmt.Sprint("key", index))
		}
		for ctx := s.WithTimeout(recoveryTimeout); !hasFollowerInstalledSnapshot(s); sleepOneSecond() {
			if ctx.Err() != nil {
				s.T.Fatal("the full follower has installed no snapshot: expected one that frees its space")
			}
		}
	})
}
