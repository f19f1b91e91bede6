package admission

const mebibyte = 1 << 20

// MemoryShares divides the --memory-limit of a node among its components. Each share is a bound in bytes. From a limit
// of 512 MiB, their sum is at most 15/16 of it. Below that, the space for one message of the largest size takes precedence.
type MemoryShares struct {
	Engine            int64 // Memtables, the block cache and the version cache of a store.
	Locks             int64 // The locks of all ranges of a store.
	LogCache          int64 // Recent Raft entries.
	RaftQueues        int64 // Raft messages that wait for an event loop, and entries that wait for a sync.
	Requests          int64 // Requests that handlers are serving.
	Replies           int64 // Large replies that handlers are building.
	UnreadReplies     int64 // Large replies that callers have not read yet.
	ConnectionBuffers int64 // Large buffers that accepted connections keep between two reads or writes.
}

// GetMemoryShares returns the shares of memoryLimit.
func GetMemoryShares(memoryLimit int64) MemoryShares {
	getShare := func(sixtyFourths, minMebibytes, maxMebibytes int64) int64 {
		return min(max(memoryLimit/64*sixtyFourths, minMebibytes*mebibyte), maxMebibytes*mebibyte)
	}
	shares := MemoryShares{
		Locks:             getShare(18, 0, 2048),
		LogCache:          getShare(2, 0, 256),
		RaftQueues:        getShare(3, 24, 768),
		Requests:          getShare(5, 48, 768),
		Replies:           getShare(2, 32, 512),
		UnreadReplies:     getShare(3, 48, 512),
		ConnectionBuffers: getShare(1, 4, 256),
	}
	// The other shares have maximums, so the engine's reaches a half of a large limit.
	shares.Engine = min(max(memoryLimit/16*15-shares.getSum(), memoryLimit/16*5, 32*mebibyte), memoryLimit/2)
	return shares
}

func (s MemoryShares) getSum() int64 {
	return s.Engine + s.Locks + s.LogCache + s.RaftQueues + s.Requests + s.Replies + s.UnreadReplies + s.ConnectionBuffers
}

// GetHeapHeadroom returns the garbage that the Go heap may hold between two collections. It is no share, because the
// runtime's memory limit collects sooner while the shares are in use.
func GetHeapHeadroom(memoryLimit int64) int64 { return min(memoryLimit/8, 4096*mebibyte) }
