package store

import (
	"runtime"
	"time"

	"github.com/perkv/perkv/internal/process"
)

// scanLimiter makes the pages of long scans yield to other requests. See journal/single-machine.md.
type scanLimiter struct {
	// slots leaves half of the processors free. The runtime polls the network only every 10 ms while all are busy.
	slots   chan struct{}
	commits *requestMeter
	// After a page during which the store committed, its slot stays taken for pauseFactor times as long.
	pauseFactor float64
}

const maxScanPause = 100 * time.Millisecond // A page that waited for the disk used no processor.

func newScanLimiter(commits *requestMeter) scanLimiter {
	slotCount := max(runtime.GOMAXPROCS(0)/2, 1)
	return scanLimiter{make(chan struct{}, slotCount), commits, process.GetPauseFactor(slotCount)}
}

// runPage calls readPage once a slot is free.
func (l *scanLimiter) runPage(readPage func()) {
	l.slots <- struct{}{}
	startTime, commitCount := time.Now(), l.commits.count.Load()
	readPage()
	if l.commits.count.Load() == commitCount {
		<-l.slots
		return
	}
	pause := time.Duration(l.pauseFactor * float64(time.Since(startTime)))
	time.AfterFunc(min(pause, maxScanPause), func() { <-l.slots })
}
