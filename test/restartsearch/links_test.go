package restartsearch

import (
	"slices"
	"sync"

	"github.com/perkv/perkv/internal/multiraft"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
)

// methodSnapshot is the method of that name in package multiraft.
const methodSnapshot = transport.FirstRaftMethod + 5

// linkFault is the state of one direction between two hosts. The zero value delivers every frame.
type linkFault struct {
	dropsAll       bool
	dropsMessages  bool // Only frames with Raft messages are dropped, so the receiver lags without a fence.
	holdsMessages  bool // Frames with Raft messages wait for ReleaseHeldFrames.
	holdsSnapshots bool // So do the steps of snapshots.
	// remainingAppendCount, if positive, is the number of frames with entries that pass before dropsAll is set.
	remainingAppendCount int
}

var droppingLink = linkFault{dropsAll: true}

// links holds the faults of the network, frame by frame, so that a schedule can cut a link between two messages.
type links struct {
	mutex  sync.Mutex
	faults map[[2]string]linkFault
}

func (l *links) setFault(from, to string, fault linkFault) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.faults[[2]string{from, to}] = fault
}

// setFaults sets both directions between each host of left and each other host of right.
func (l *links) setFaults(left, right []string, fault linkFault) {
	for _, first := range left {
		for _, second := range right {
			if first != second {
				l.setFault(first, second, fault)
				l.setFault(second, first, fault)
			}
		}
	}
}

func (l *links) selectAction(from, to string, method transport.Method, messages []multiraft.MessageSummary) simnet.Action {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	direction := [2]string{from, to}
	fault, hasMessages := l.faults[direction], len(messages) > 0
	hasEntries := slices.ContainsFunc(messages, func(message multiraft.MessageSummary) bool { return len(message.Entries) > 0 })
	if fault.remainingAppendCount > 0 && hasEntries {
		l.faults[direction] = linkFault{remainingAppendCount: fault.remainingAppendCount - 1, dropsAll: fault.remainingAppendCount == 1}
	}
	return simnet.Action{
		Drop: fault.dropsAll || fault.dropsMessages && hasMessages,
		Hold: fault.holdsMessages && hasMessages || fault.holdsSnapshots && method == methodSnapshot,
	}
}
