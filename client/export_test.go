package client

import "github.com/perkv/perkv/internal/limiter"

// GetLimiter returns the limiter of c.
func (c *Client) GetLimiter() *limiter.Limiter { return c.limiter }
