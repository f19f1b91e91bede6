package client

import (
	"context"
	"sync"

	"github.com/perkv/perkv/internal/metaclient"
)

// readOnlyHolderName follows the id in the name of the hold of a readOnlyHolder.
const readOnlyHolderName = "readonly-callers"

// readOnlyHolder holds the snapshots that a gateway opens for readonly callers. They have a hold of their own, so that its floors
// end none of the gateway's transactions.
type readOnlyHolder struct {
	startOnce sync.Once
	holder    *snapshotHolder // It is nil until the first such snapshot.
}

// selectHolder returns the holder for a snapshot that is opened with ctx.
func (c *Client) selectHolder(ctx context.Context) *snapshotHolder {
	if !metaclient.HasReadOnlyCaller(ctx) {
		return c.holder
	}
	h := &c.readOnlyHolder
	h.startOnce.Do(func() { h.holder = newSnapshotHolder(c.connection.Meta, readOnlyHolderName, true) })
	if h.holder == nil { // The client is closed.
		return c.holder
	}
	return h.holder
}

func (h *readOnlyHolder) stopUpdates() {
	if h.startOnce.Do(func() {}); h.holder != nil {
		h.holder.stopUpdates()
	}
}
