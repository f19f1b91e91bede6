package store

import (
	"runtime"
	"time"
)

// scanLimiter makes the pages of long scans yield to other requests. See journal/single-machine.md.
type scanLimiter struct {
	// slots leaves half of the processors free. The runtime polls the network only every 10 ms while all are busy.
	slots   chan struct{}
	commits *requestMeter
}

const (
	// After a page during which the store committed, its slot stays taken for scanPauseFactor times as long.
	scanPauseFactor = 7
	maxScanPause    = 100 * time.Millisecond // A page that waited for the disk used no processor.
)

func newScanLimiter(commits *requestMeter) scanLimiter {
	return scanLimiter{make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1)), commits}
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
	time.AfterFunc(min(scanPauseFactor*time.Since(startTime), maxScanPause), func() { <-l.slots })
}
