package client

import "github.com/perkv/perkv/internal/admission"

// GetLimiter returns the limiter of c.
func (c *Client) GetLimiter() *admission.Limiter { return c.limiter }
