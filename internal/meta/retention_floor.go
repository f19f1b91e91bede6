package meta

import (
	"sync"
	"time"

	"github.com/perkv/perkv/internal/meta/state"
	"github.com/perkv/perkv/internal/metaclient"
)

const (
	// Within retentionNoticeDelay, every running client has sent the leader a GetClusterRequest. One with follows_settings
	// has also set the hold for its open snapshots.
	retentionNoticeDelay = metaclient.MaxRefreshDelay + 3*time.Second
	// A client without follows_settings counts as running for staticClientTimeout after its last request.
	staticClientTimeout = 2 * time.Minute
)

// retentionFloor records until when a client may rely on a former GC retention. It is safe for concurrent use.
type retentionFloor struct {
	mutex          sync.Mutex
	expiryUptimeMs uint64
}

func (f *retentionFloor) extendExpiry(uptimeMs uint64, duration time.Duration) uint64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.expiryUptimeMs = max(f.expiryUptimeMs, uptimeMs+uint64(duration.Milliseconds()))
	return f.expiryUptimeMs
}

// getExpiry returns MetaTick.retention_floor_expiry_uptime_ms. It is 0 before a setting has changed, and so before finalization.
func (f *retentionFloor) getExpiry(current state.State) uint64 {
	if !current.HasLoweredRetention() {
		return 0
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.expiryUptimeMs
}
