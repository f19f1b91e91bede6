package meta

import (
	"context"
	"sync"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/multiraft"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// oracleHandover is the state of one term's attempts to transfer the leadership.
type oracleHandover struct {
	// isInProgress is locked during an attempt. No goroutine waits for it.
	isInProgress sync.Mutex
	// hasFailed makes further attempts keep the oracle running. This member may be the only possible leader, and each attempt would
	// pause the timestamps again.
	hasFailed bool
}

// stopOracle ends the allocation of timestamps and releases the unused part of the bound, so that the next leader need
// not wait for the clock. If the command fails, that leader waits.
func (l *leader) stopOracle(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, tickInterval)
	defer cancel()
	lastTS := l.oracle.StopAllocation(multiraft.ErrNotLeader)
	_ = l.proposeCommand(ctx, &pb.MetaCommand{Command: &pb.MetaCommand_LowerOracleBound{LowerOracleBound: lastTS}})
}

// transferOracle makes the member nodeID the leader, and reports whether it has taken over.
func (l *leader) transferOracle(ctx context.Context, nodeID kv.NodeID) bool {
	h := &l.handover
	if !h.isInProgress.TryLock() {
		return false
	}
	defer h.isInProgress.Unlock()
	if !h.hasFailed {
		l.stopOracle(ctx)
		defer l.oracle.ResumeAllocation() // If the term has ended, no bound and no confirmation succeeds.
	}
	err := l.group.TransferLeadership(ctx, nodeID)
	h.hasFailed = h.hasFailed || err != nil
	return err == nil
}
