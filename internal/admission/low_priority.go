package admission

import (
	"context"
	"runtime"
	"time"

	"github.com/perkv/perkv/internal/kv"
)

// Sizes of one unit of paced work. Each takes a processor, or a range's event loop, for well under a millisecond.
const (
	PacedWriteKeyCount = 128
	PacedWriteSize     = 64 << 10
	PacedGetKeyCount   = 256
	PacedScanRowCount  = 2048
)

// The cost of a write is its estimated processor time on three replicas, including the log, apply and compactions.
// The leader cannot measure that. See journal/priorities.md.
const (
	writeRequestCost = 60 * time.Microsecond
	writeKeyCost     = 8 * time.Microsecond
	writeByteCost    = 10 * time.Nanosecond

	// Paced writes get a writeShareDivisor-th of the processors. Those beyond maxWriteProcessorCount do not count, because
	// a store has one log, and a range one event loop.
	writeShareDivisor      = 32
	maxWriteProcessorCount = 4
	// Paced reads get at least a readShareDivisor-th of the processors.
	readShareDivisor = 8
	maxReadPause     = 100 * time.Millisecond // A unit that waited for the disk used no processor.
)

// LowPriorityScheduler divides a store's share for low-priority work among the requests that use it.
type LowPriorityScheduler struct {
	load                          *Load
	reads, writes                 *Pacer
	processorCount, readSlotCount int
}

// NewLowPriorityScheduler returns a scheduler that yields to the requests of load.
func NewLowPriorityScheduler(load *Load) *LowPriorityScheduler {
	processorCount := runtime.GOMAXPROCS(0)
	// Half of the processors stay free, because the runtime polls the network only every 10 ms while all are busy.
	readSlotCount := max(processorCount/2, 1)
	return &LowPriorityScheduler{load, NewPacer(readSlotCount), NewPacer(1), processorCount, readSlotCount}
}

// RunRead calls read, which is one unit, once the share of reads allows it. A request with a lower priorRowCount, the
// rows that its call has already read, goes first. The caller has exempted its request from the load.
func (s *LowPriorityScheduler) RunRead(ctx context.Context, priorRowCount uint64, read func()) error {
	if err := s.reads.AcquireSlot(ctx, priorRowCount); err != nil {
		return err
	}
	startTime := time.Now()
	defer func() { s.reads.ReleaseSlot(s.computeReadPause(time.Since(startTime), s.load.GetPendingCount())) }()
	read()
	return nil
}

// computeReadPause gives each slot the processor share of one more pending request, or its part of the minimum share.
func (s *LowPriorityScheduler) computeReadPause(workTime time.Duration, pendingCount int64) time.Duration {
	slotCount := float64(s.readSlotCount)
	maxFactor := readShareDivisor*slotCount/float64(s.processorCount) - 1
	pauseFactor := max(min(float64(pendingCount), maxFactor), 0)
	return min(time.Duration(float64(workTime)*pauseFactor/slotCount), maxReadPause)
}

// AdmitWrite waits until the share of writes allows a request with keyCount keys and size bytes. The oldest startTS
// goes first, so transactions finish one after another instead of timing out together.
func (s *LowPriorityScheduler) AdmitWrite(ctx context.Context, startTS kv.Timestamp, keyCount, size int) error {
	s.load.AddExemptRequests(1)
	defer s.load.AddExemptRequests(-1)
	if err := s.writes.AcquireSlot(ctx, startTS); err != nil {
		return err
	}
	cost := writeRequestCost + time.Duration(keyCount)*writeKeyCost + time.Duration(size)*writeByteCost
	s.writes.ReleaseSlot(cost * writeShareDivisor / time.Duration(min(s.processorCount, maxWriteProcessorCount)))
	return nil
}
