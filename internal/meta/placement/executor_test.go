package placement

import (
	"testing"
	"time"
)

func TestStalledCopyExcludesItsTargetUnlessTheSourceIsFaulty(t *testing.T) {
	for _, isSourceFaulty := range []bool{false, true} {
		s, executor := newSimulation(t, 2, 1), NewExecutor(ExecutorConfig{})
		executor.beginCopyCall(1, 2)
		s.Now, s.Stores[0].IsFaulty = time.Now().Add(stepTimeout), isSourceFaulty
		if executor.excludeStalledTargets(&s.Cluster); s.Stores[1].AcceptsReplicas != isSourceFaulty {
			t.Errorf("is_source_faulty=%t: the target has accepts_replicas=%t", isSourceFaulty, s.Stores[1].AcceptsReplicas)
		}
	}
}
