package transport

import (
	"context"
	"testing"
	"time"
)

func TestSlotWithAnExhaustedUseCountRepeatsNoID(t *testing.T) {
	var table callTable
	firstID := table.addCall(&pendingCall{})
	table.removeCall(firstID)
	table.freeIDs[0] = slotAndUseMask &^ (maxPendingCalls - 1)
	table.removeCall(table.addCall(&pendingCall{remainingTime: time.Second}))
	if id := table.addCall(&pendingCall{}); id%maxPendingCalls != 1 || table.getCount() != 1 {
		t.Fatalf("id=%#x call_count=%d: expected one call, in slot 1", id, table.getCount())
	}
}

func TestRequestsShareTheirDeadlineContexts(t *testing.T) {
	var contexts deadlineContexts
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	arrivalTime, id := time.Now(), encodeRemainingTime(30*time.Second)
	for range 100_000 {
		arrivalTime = arrivalTime.Add(10 * time.Microsecond)
		contexts.getContext(ctx, id, arrivalTime)
	}
	if count := len(contexts.contexts); count > 2 {
		t.Fatalf("context_count=%d for the requests of 1 s: expected at most 2", count)
	}
}
