package admission

// MemoryShares divides the --memory-limit of a node among its components. Each share is a bound in bytes, which its
// component may clamp to a minimum or maximum of its own.
type MemoryShares struct {
	Engine       int64 // Memtables, the block cache and the version cache of a store.
	Locks        int64 // The locks of all ranges of a store.
	LogCache     int64 // Recent Raft entries.
	Requests     int64 // Requests that handlers are serving.
	Replies      int64 // Replies that callers have not read yet.
	HeapHeadroom int64 // Garbage that the Go heap may hold between two collections.
}

// GetMemoryShares returns the shares of memoryLimit.
func GetMemoryShares(memoryLimit int64) MemoryShares {
	return MemoryShares{
		Engine:       memoryLimit / 2,
		Locks:        memoryLimit / 4,
		LogCache:     memoryLimit / 16,
		Requests:     memoryLimit / 16,
		Replies:      memoryLimit / 8,
		HeapHeadroom: memoryLimit / 8,
	}
}
