package multiraft

const defaultMaxQueueSize = 384 << 20

// getMaxInboxSize returns the bytes from which one loop drops incoming messages. The loops have a third of MaxQueueSize.
func (c *Config) getMaxInboxSize() int { return int(c.MaxQueueSize) / 3 / max(c.LoopCount, 1) }

// getMaxFollowerUnsyncedSize returns the unsynced bytes from which the node drops appends and vote requests.
func (c *Config) getMaxFollowerUnsyncedSize() int64 { return c.MaxQueueSize / 3 * 2 }

// getMaxLeaderUnsyncedSize returns the unsynced bytes from which leaders hold back proposals. It is lower than the bound
// of followers, so that the node's own proposals never make it drop an append.
func (c *Config) getMaxLeaderUnsyncedSize() int64 { return c.MaxQueueSize / 3 }
