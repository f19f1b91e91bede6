package store

import (
	"sync"
	"time"
)

// A snapshot may compress much better than the replica that it replaces. If it seems too large, its first chunk of records
// therefore decides. The store compresses that chunk in memory, so a refusal takes no disk space.

const (
	minSampleInterval = time.Second
	// A sampled transfer that fails is followed by a pause of samplePauseFactor times its duration, because the rest of a snapshot may
	// compress worse than its first chunk at every attempt.
	samplePauseFactor = 10
)

// snapshotSampler admits one sampled transfer at a time, and bounds the share of the time that failed ones take.
type snapshotSampler struct {
	mutex     sync.Mutex
	startTime time.Time // Of the running transfer, or zero.
	nextTime  time.Time // The earliest start of another transfer.
}

// tryStart reports whether the caller may sample a transfer. It then calls finishTransfer.
func (p *snapshotSampler) tryStart() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.startTime.IsZero() || time.Now().Before(p.nextTime) {
		return false
	}
	p.startTime = time.Now()
	return true
}

func (p *snapshotSampler) finishTransfer(isInstalled bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !isInstalled {
		p.nextTime = time.Now().Add(max(minSampleInterval, samplePauseFactor*time.Since(p.startTime)))
	}
	p.startTime = time.Time{}
}

// admitSample completes the admission of a sampled transfer, if chunk is its first chunk of records.
func (i *incomingSnapshot) admitSample(chunk []byte) error {
	if !i.awaitsSample {
		return nil
	}
	size, isKnown, err := i.EstimateTableSize(chunk)
	if err != nil || !isKnown {
		return err
	}
	i.awaitsSample = false
	if spendingFactor*size > i.charge.spendableSize && i.store.isDiskFull.Load() {
		return i.store.newDiskFullError()
	}
	return nil
}
