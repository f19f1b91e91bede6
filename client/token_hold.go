package client

import (
	"sync"
	"time"

	"github.com/perkv/perkv/internal/kv"
)

// tokenHolds keeps the tokens of unknown outcomes resolvable. It has at most one hold for each interval of the holder.
type tokenHolds struct {
	mutex sync.Mutex
	holds []tokenHold // By expiryTime.
}

type tokenHold struct {
	entry      *holdEntry
	expiryTime time.Time
}

// holdTimestamp holds back GC at ts until releaseHold is called.
func (h *snapshotHolder) holdTimestamp(ts kv.Timestamp) (releaseHold func()) {
	entry := &holdEntry{}
	h.addEntry(entry, ts)
	return entry.releaseHold
}

// holdToken holds back GC at ts, the id of a token, for one retention from now, however old the token is.
func (h *snapshotHolder) holdToken(ts kv.Timestamp) {
	h.tokens.mutex.Lock()
	defer h.tokens.mutex.Unlock()
	holds, expiryTime := h.tokens.holds, time.Now().Add(h.getRetention())
	if len(holds) == 0 || holds[len(holds)-1].expiryTime.Before(expiryTime) {
		holds = append(holds, tokenHold{expiryTime: expiryTime.Add(h.getInterval())})
	}
	h.tokens.holds = holds
	last := &holds[len(holds)-1]
	if previous := last.entry; previous == nil || ts < previous.ts {
		last.entry = &holdEntry{isInPast: true}
		if h.addEntry(last.entry, ts); previous != nil {
			previous.releaseHold()
		}
	}
}

func (t *tokenHolds) releaseExpiredHolds() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for len(t.holds) > 0 && time.Now().After(t.holds[0].expiryTime) {
		t.holds[0].entry.releaseHold()
		t.holds = t.holds[1:]
	}
}
