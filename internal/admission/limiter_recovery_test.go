package admission

import (
	"testing"
	"time"
)

func TestLimitReturnsToItsFloorSoonAfterTheRejections(t *testing.T) {
	const maxDuration = 3 * time.Second
	state := controlState{limit: 12, throughput: 200}
	for range maxDuration / controlInterval {
		state.updateState(loadSample{duration: controlInterval, inFlightCount: state.limit, finishedCount: 20, hasStandingQueue: true, isCongested: true})
	}
	if state.limit != minLimit {
		t.Errorf("limit=%.1f after %v of congestion without a rejection: expected %d", state.limit, maxDuration, minLimit)
	}
}
