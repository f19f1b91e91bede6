package node

import (
	"log/slog"

	"github.com/perkv/perkv/internal/event"
	"github.com/perkv/perkv/internal/transport"
)

// NewPool returns the outgoing connections of the node, with the recorder of its events.
func (c *Config) NewPool(logger *slog.Logger) *transport.Pool {
	pool := transport.NewPool(transport.PoolConfig{Network: c.Network, TLS: c.ClientTLS, Logger: logger, IsNode: true})
	pool.Events.SetConfig(event.Config{Node: event.Node{Address: c.AdvertiseAddress}, Logger: logger, Threshold: c.SlowCallThreshold})
	if c.DetectsPauses {
		pool.Events.StartPauseDetection()
	}
	return pool
}
