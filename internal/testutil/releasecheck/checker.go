// Package releasecheck detects a missing feature gate in a simulated cluster. It decodes frames and data directories with a
// frozen description of the previous release, and reports what that release does not know.
//
// It checks methods, error codes, Raft messages, the commands in Raft entries, file names, and the fields of replicated and
// stored messages. It ignores the fields of requests and responses, which an old receiver skips, and the engine's tables.
package releasecheck

import (
	"fmt"
	"strings"
	"sync/atomic"

	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
)

// Checker checks one cluster until its meta group replicates the activation of a new version. It needs several meta members,
// since it sees that step on the network. It is safe for concurrent use.
type Checker struct {
	isFinalizing, isActivated atomic.Bool
	// isForwardedCommand marks each method that a node may repeat, as the proxy of testcluster.AdminHost.
	isForwardedCommand [256]atomic.Bool
	entryCount         atomic.Int64
	firstViolation     atomic.Pointer[error]
}

// NewChecker checks every frame on network, except those between testcluster.AdminHost and meta: an operator may try a new command.
func NewChecker(network *simnet.Network) *Checker {
	c := &Checker{}
	network.SetObserver(func(from, to string, frame simnet.FrameInfo) {
		isCommand := from == testcluster.AdminHost && isMetaHost(to) || to == testcluster.AdminHost && isMetaHost(from)
		if frame.Method == methodForward && from == testcluster.AdminHost {
			c.isForwardedCommand[frame.Payload[0]].Store(true)
		} else if !isCommand && !c.isActivated.Load() {
			c.recordViolation("frame from "+from+" to "+to, c.checkFrame(isMetaHost(from), frame))
		}
	})
	return c
}

func isMetaHost(host string) bool { return strings.HasPrefix(host, string(testcluster.RoleMeta)) }

// CheckDisks checks the data directory of each of nodes.
func (c *Checker) CheckDisks(nodes ...*testcluster.Node) {
	for _, n := range nodes {
		if !c.isActivated.Load() {
			c.recordViolation("disk of "+n.Name, c.checkDisk(n.CopyDisk()))
		}
	}
}

func (c *Checker) recordViolation(source string, err error) {
	if err != nil && !c.isActivated.Load() {
		c.firstViolation.CompareAndSwap(nil, new(fmt.Errorf("a feature gate is missing: before the finalization, in a %s: %w", source, err)))
	}
}

// GetError returns the first violation. It also fails if the checker has seen no Raft entry.
func (c *Checker) GetError() error {
	if violation := c.firstViolation.Load(); violation != nil {
		return *violation
	}
	if count := c.entryCount.Load(); count == 0 {
		return fmt.Errorf("entry_count=%d: expected Raft entries before the finalization", count)
	}
	return nil
}
