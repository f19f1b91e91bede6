package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A recovery from a lost majority raises an epoch that the lost nodes never adopt. Each node presents its role and its epoch in the
// flags of its hello. A caller uses no server, and a server serves no node, whose epoch is below the one that it knows for that role.

const (
	flagIsMeta = 1 << 4
	epochShift = 5

	// MaxEpoch is the highest epoch that a hello can carry.
	MaxEpoch = 1<<(16-epochShift) - 1
)

var errOwnEpochChanged = errors.New("this node has a new recovery epoch")

// NodeEpoch is what a node presents. A meta member without a node id presents the zero value.
type NodeEpoch struct {
	IsMeta bool
	Epoch  uint32
}

func (e NodeEpoch) encodeFlags() uint16 {
	flags := uint16(e.Epoch) << epochShift
	if e.IsMeta {
		flags |= flagIsMeta
	}
	return flags
}

func decodeEpoch(hello []byte) NodeEpoch {
	flags := binary.LittleEndian.Uint16(hello[6:])
	return NodeEpoch{IsMeta: flags&flagIsMeta != 0, Epoch: uint32(flags >> epochShift)}
}

// epochPolicy holds the epoch that a process presents, and the lowest ones that it accepts.
type epochPolicy struct {
	Own                         NodeEpoch
	minStoreEpoch, minMetaEpoch uint32
}

func (p epochPolicy) checkPeer(peer NodeEpoch) error {
	role, minEpoch := "store", p.minStoreEpoch
	if peer.IsMeta {
		role, minEpoch = "meta member", p.minMetaEpoch
	}
	if peer.Epoch < minEpoch {
		return fmt.Errorf("the %s has recovery epoch %d, and the cluster has %d: `perkv recover` has fenced that node, or it has yet "+
			"to reach meta", role, peer.Epoch, minEpoch)
	}
	return nil
}

// epochPolicyCell is safe for concurrent use. Its zero value accepts every peer.
type epochPolicyCell struct {
	mutex  sync.Mutex // Serializes the writers of policy.
	policy atomic.Pointer[epochPolicy]
}

func (c *epochPolicyCell) getPolicy() epochPolicy {
	if policy := c.policy.Load(); policy != nil {
		return *policy
	}
	return epochPolicy{}
}

// updatePolicy raises the accepted epochs to minEpochs, and replaces the presented one unless own is nil. It reports a change.
func (c *epochPolicyCell) updatePolicy(own *NodeEpoch, minEpochs *pb.RecoveryEpochs) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous := c.getPolicy()
	next := epochPolicy{previous.Own, max(previous.minStoreEpoch, minEpochs.GetStoreEpoch()), max(previous.minMetaEpoch, minEpochs.GetMetaEpoch())}
	if own != nil {
		next.Own = *own
	}
	c.policy.Store(&next)
	return next != previous
}

// connectionEpochs holds the epochs that the two hellos of a connection have presented.
type connectionEpochs struct{ caller, server NodeEpoch }

// checkEpochs returns an error if a caller with policy must not use the connection.
func (e connectionEpochs) checkEpochs(policy epochPolicy) error {
	if e.caller != policy.Own {
		return errOwnEpochChanged
	}
	return policy.checkPeer(e.server)
}

// RaiseEpochs ends the use of every server whose epoch is below minEpochs, which may be nil.
func (p *Pool) RaiseEpochs(minEpochs *pb.RecoveryEpochs) {
	if minEpochs != nil && p.epochs.updatePolicy(nil, minEpochs) {
		p.abortOutdatedConnections()
	}
}

// SetEpochs is RaiseEpochs for a node, which presents own from then on. It waits until the outdated connections are closed, so that
// no later call fails with them.
func (p *Pool) SetEpochs(own NodeEpoch, minEpochs *pb.RecoveryEpochs) {
	if !p.epochs.updatePolicy(&own, minEpochs) {
		return
	}
	for _, connection := range p.abortOutdatedConnections() {
		select {
		case <-connection.replaced:
		case <-p.ctx.Done():
		}
	}
}

func (p *Pool) abortOutdatedConnections() (aborted []*clientConnection) {
	for _, peer := range p.listPeers() {
		peer.mutex.Lock()
		if connection := peer.connection; connection != nil && connection.abort != nil {
			if err := connection.epochs.checkEpochs(p.epochs.getPolicy()); err != nil {
				connection.abort(err)
				aborted = append(aborted, connection)
			}
		}
		peer.mutex.Unlock()
	}
	return aborted
}

// SetEpochs makes the server present own, and reject the frames of nodes whose epochs are below minEpochs, also on existing
// connections.
func (s *Server) SetEpochs(own NodeEpoch, minEpochs *pb.RecoveryEpochs) {
	s.epochs.updatePolicy(&own, minEpochs)
}

// checkCallerEpoch rejects a node whose epoch is too low. The error is transient, because a store learns of an epoch from meta.
func (c *serverConnection) checkCallerEpoch() error {
	if c.callerEpoch == nil {
		return nil
	}
	if err := c.server.epochs.getPolicy().checkPeer(*c.callerEpoch); err != nil {
		return &pb.Error{Code: pb.Code_CODE_UNAVAILABLE, Message: err.Error(), IsCallerFenced: true}
	}
	return nil
}
