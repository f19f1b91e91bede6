package process

import (
	"fmt"
	"syscall"
)

const (
	// unassignedCount is enough for the connections to a thousand nodes and the files that are being written. Tables take
	// the rest of the three eighths that a lower limit leaves unassigned.
	unassignedCount = 4096
	// maxTableCount covers 400 GB in the tables of bulk loads, which have about 3 MB. A read that reopens one costs
	// several times as much.
	maxTableCount = 131072
)

// DescriptorBudget divides the limit on open files, so that callers cannot take the descriptors that storage and Raft
// need. What it does not assign is for outgoing connections, the log, and files that are being written.
type DescriptorBudget struct {
	ConnectionCount        int // Accepted on a node's port. Package transport adds a quarter for other nodes.
	HTTPConnectionCount    int // Accepted on a node's HTTP port.
	TableCount             int // Tables that a store keeps open.
	ServiceConnectionCount int // Accepted by a gateway or a TiKV front end, which has none of the above.
}

// GetDescriptorBudget reads the soft limit, which the Go runtime has raised to the hard limit.
func GetDescriptorBudget() (DescriptorBudget, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return DescriptorBudget{}, fmt.Errorf("read the limit on open files: %w", err)
	}
	fileCount := int(min(limit.Cur, 1<<30))
	return DescriptorBudget{
		ConnectionCount:        fileCount / 4,
		HTTPConnectionCount:    min(1+fileCount/16, 1024),
		TableCount:             min(max(fileCount/4, fileCount/8*5-unassignedCount), maxTableCount),
		ServiceConnectionCount: fileCount / 2,
	}, nil
}
