package mvcc

import (
	"bytes"
	"context"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// maxQueuedProbeCount bounds the probes of an engine. A dropped probe costs a later scan time, and nothing else.
	maxQueuedProbeCount = 256
	// probePageKeyCount is the number of deleted keys between two pauses of a probe.
	probePageKeyCount = 2048
)

// spanProbe finds the empty span around a key that a leader has deleted, so that the first scan after a large deletion
// does not step over its rows. It reads up to the nearest row on each side, and skips the known spans. So it costs two seeks
// among scattered deletes, and visits each row of a run once.
type spanProbe struct {
	target *Range
	key    []byte
}

// sampleDeletedKeys returns every probeInterval-th key that the range deletes, among the pending writes.
func (r *Range) sampleDeletedKeys() (keys [][]byte) {
	interval := r.engine.emptySpanPolicy.probeInterval
	if r.applier.deleteCount == 0 || interval == 0 {
		return nil
	}
	for index := range r.applier.updates {
		if update := &r.applier.updates[index]; !update.written.hasValue {
			if r.sampledDeleteCount++; r.sampledDeleteCount%interval == 0 {
				keys = append(keys, bytes.Clone(update.key.key))
			}
		}
	}
	return keys
}

// queueProbes follows the publication of the deletes of keys. It does not block.
func (r *Range) queueProbes(keys [][]byte) {
	for _, key := range keys {
		select {
		case r.engine.probes <- spanProbe{r, key}:
		default:
		}
	}
}

// runProbes runs until the engine closes.
func (e *Engine) runProbes() {
	for {
		select {
		case probe := <-e.probes:
			if err := probe.findSpan(e.lifetime); err != nil {
				e.config.Logger.Debug("cannot read the rows around a deleted key", "error", err)
			}
		case <-e.lifetime.Done():
			return
		}
	}
}

func (p spanProbe) findSpan(ctx context.Context) error {
	r, span := p.target, p.target.loadSpan()
	if span == nil || !kv.IsBeforeEnd(p.key, span.EndKey) { // A split keeps the start key.
		return nil
	}
	if err := r.scanToFirstRow(ctx, span.StartKey, kv.GetNextKey(p.key), true); err != nil {
		return err
	}
	return r.scanToFirstRow(ctx, p.key, span.EndKey, false)
}

// scanToFirstRow scans [startKey, endKey) only for the empty spans that a scan leaves. Those do not depend on locks.
func (r *Range) scanToFirstRow(ctx context.Context, startKey, endKey []byte, isReverse bool) error {
	request, pacer := &pb.ScanRequest{Limit: 1, IsKeyOnly: true, IsReverse: isReverse}, r.engine.db.NewGarbagePacer()
	for ctx.Err() == nil && kv.IsBeforeEnd(startKey, endKey) {
		s := scanner{
			engine: r.engine, request: request, response: new(ScanPage), readTS: r.publishedCommitTS.Load(),
			maxSkippedCount: probePageKeyCount,
		}
		err := s.scanSpan(r, startKey, endKey)
		if pacer.CheckPause(); err != nil || s.lastKey == nil || len(s.response.Keys) > 0 {
			return err
		}
		if isReverse {
			endKey = s.lastKey
		} else {
			startKey = kv.GetNextKey(s.lastKey)
		}
	}
	return nil
}
