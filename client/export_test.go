package client

import "github.com/perkv/perkv/internal/limiter"

// ReplaceLimiter makes c, which has no call in flight, use replacement. Close closes it.
func (c *Client) ReplaceLimiter(replacement *limiter.Limiter) {
	c.limiter.Close()
	c.limiter = replacement
}
