package meta

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/state"
	"github.com/perkv/perkv/internal/multiraft"
	"github.com/perkv/perkv/internal/retry"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Members that answer each other start without the stores, although all their disks may be old. A leader therefore
// acknowledges nothing, and sends the stores no log position, until its own start and those of a quorum of the voters are
// confirmed. A start is confirmed once a read quorum of the witnesses has found the member's log current, or once the member has
// applied what a leader with such a quorum has had witnessed since that start.
//
// The leader's own confirmation is not enough. Let A and B acknowledge an entry while C is down, and then return on old disks. C
// wins the election, and the witnesses find its log current. They expose only A and B, one of which is in every quorum.

// startConfirmation is the progress of a leader's waitForConfirmedQuorum.
type startConfirmation struct {
	isComplete atomic.Bool
	voters     atomic.Pointer[confirmedVoters] // Never nil.
	wake       chan struct{}                   // Signals that voters may be outdated.
	// unconfirmedPeer is the last response of a voter that waits for stores, or nil.
	unconfirmedPeer atomic.Pointer[pb.ProbeMemberResponse]
}

func (c *startConfirmation) initialize() {
	c.wake = make(chan struct{}, 1)
	c.voters.Store(&confirmedVoters{superseded: make(chan struct{})})
}

// listUnconfirmingStores returns nil if the member's start is confirmed, and otherwise the witnesses that may still confirm it.
func (m *member) listUnconfirmingStores() []kv.NodeID {
	if m.diskCheck.isHistoryWitnessed.Load() {
		return nil
	}
	current := m.getNewestState()
	return current.ListUnconfirmingWitnesses(listStartedStores(current), m.isConfirmedByStore, m.isConfirmedByRegisteredStore)
}

// describeStartConfirmation fills the fields of response that waitForConfirmedQuorum and followWitnessedEntry read.
func (m *member) describeStartConfirmation(request *pb.ProbeMemberRequest, response *pb.ProbeMemberResponse) {
	if l := m.leader.Load(); l != nil {
		if witnessed, isKnown := l.witnesses.getWitnessedState(); isKnown {
			response.WitnessedEntry = &pb.EntryId{Term: witnessed.AppliedTerm, Index: witnessed.AppliedIndex}
		}
	}
	if request.LeaderTerm == 0 {
		return
	}
	group := m.machine.group.Load()
	if response.IsStartUnconfirmed = group != nil && group.GetTerm() > request.LeaderTerm; response.IsStartUnconfirmed ||
		m.diskCheck.isHistoryWitnessed.Load() {
		return
	}
	// Until it has applied an entry of the leader, the member may know only a former committee.
	isBehind := m.machine.getState().AppliedTerm < request.LeaderTerm
	if response.UnconfirmingStoreIds = m.listUnconfirmingStores(); len(response.UnconfirmingStoreIds) > 0 {
		m.askStores()
	}
	response.IsStartUnconfirmed = isBehind || len(response.UnconfirmingStoreIds) > 0
}

// followWitnessedEntry confirms the member's start if it has applied the entry that the leader reports, which may be nil. The entry
// must follow the record of this incarnation. An earlier one may come from a paused leader, whose successor an old disk has lost.
func (m *member) followWitnessedEntry(witnessed *pb.EntryId) {
	applied := m.machine.getState()
	if applied.GetPosition(m.nodeID).GetNonce() != m.host.GetPosition().GetNonce() {
		return
	}
	m.diskCheck.startRecordIndex = cmp.Or(m.diskCheck.startRecordIndex, applied.AppliedIndex)
	if applied.AppliedTerm == witnessed.GetTerm() && m.diskCheck.startRecordIndex <= witnessed.Index && witnessed.Index <= applied.AppliedIndex {
		m.diskCheck.isHistoryWitnessed.Store(true)
	}
}

// waitForConfirmedQuorum returns once the starts of the leader and of a quorum of the voters are confirmed, or ctx has ended. The
// incarnations of confirmed, which may be nil, only need to attest the term.
func (l *leader) waitForConfirmedQuorum(ctx context.Context, confirmed *multiraft.VoterList) error {
	l.confirmation.unconfirmedPeer.Store(nil)
	startTime := time.Now()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var confirmedIDs sync.Map
	isConfirmed := func(nodeID kv.NodeID) bool {
		_, found := confirmedIDs.Load(nodeID)
		return found || nodeID == l.nodeID
	}
	probedIDs := []kv.NodeID{l.nodeID}
	for backoff := (retry.Backoff{Initial: minWitnessRetryDelay, Maximum: probeInterval}); ; {
		current := l.getState()
		for record := range current.ListMembers() {
			if !slices.Contains(probedIDs, record.NodeId) {
				probedIDs = append(probedIDs, record.NodeId)
				l.host.StartGoroutine(func() {
					if l.waitForConfirmedMember(ctx, record, findVoter(confirmed, record.NodeId)) == nil {
						confirmedIDs.Store(record.NodeId, true)
					}
				})
			}
		}
		if len(l.listUnconfirmingStores()) > 0 {
			l.askStores()
		} else if hasVoterQuorum(current.Membership, isConfirmed) && l.recordLostWitnesses() == nil {
			l.diskCheck.isHistoryWitnessed.Store(true)
			l.confirmation.isComplete.Store(true)
			return nil
		}
		if time.Since(startTime) >= overdueWaitDuration { // A repetition usually takes one round trip, and then fails no request.
			l.confirmation.isComplete.Store(false)
		}
		if err := backoff.Wait(ctx); err != nil {
			return err
		}
	}
}

// waitForConfirmedMember probes the member of record until its start is confirmed. confirmed is its last confirmed incarnation, or nil.
func (l *leader) waitForConfirmedMember(ctx context.Context, record *pb.NodeRecord, confirmed *pb.Voter) error {
	for backoff := (retry.Backoff{Initial: minWitnessRetryDelay, Maximum: probeInterval}); ; {
		if l.isAttestedBy(ctx, record.Address, confirmed) {
			return nil
		}
		request, response := l.server.newProbeRequest(), &pb.ProbeMemberResponse{}
		request.LeaderTerm = l.term
		err := l.server.callMember(ctx, record.Address, methodProbeMember, request, response, probeTimeout)
		if err == nil && response.Member.GetNodeId() == record.NodeId && response.IsStarted {
			if !response.IsStartUnconfirmed {
				return nil
			} else if len(response.UnconfirmingStoreIds) > 0 {
				l.confirmation.unconfirmedPeer.Store(response)
			}
		}
		if err := backoff.Wait(ctx); err != nil {
			return err
		}
	}
}

// findUnconfirmedStart returns the stores for which waitForConfirmedQuorum waits, if any, and the member whose start they must confirm.
func (l *leader) findUnconfirmedStart() (memberID kv.NodeID, storeIDs []kv.NodeID) {
	if l.confirmation.isComplete.Load() {
		return 0, nil
	}
	storeIDs = l.listUnconfirmingStores()
	if peer := l.confirmation.unconfirmedPeer.Load(); len(storeIDs) == 0 && peer != nil {
		return peer.Member.GetNodeId(), peer.UnconfirmingStoreIds
	}
	return l.nodeID, storeIDs
}

// checkStartConfirmation returns a transient error while waitForConfirmedQuorum waits for stores.
func (l *leader) checkStartConfirmation() error {
	memberID, storeIDs := l.findUnconfirmedStart()
	if len(storeIDs) == 0 {
		return nil
	}
	return kv.NewError(pb.Code_CODE_UNAVAILABLE, "no transaction can start and no node can register, because too few stores have "+
		"confirmed that the disk of the restarted meta member %d is current: start the stores %v with their data directories, "+
		"or run `perkv node declare-lost` for each whose disk is lost for good", memberID, storeIDs[:min(len(storeIDs), state.MaxWitnessCount)])
}

// waitForFirstCommittee returns at once unless the member has restarted on a disk that lists no witness. That disk may predate
// stores that have data, and no read quorum can expose it. A cluster without stores has no use for timestamps.
func (l *leader) waitForFirstCommittee(ctx context.Context) error {
	for !l.diskCheck.isNewDisk && len(l.getState().Witnesses.GetNodeIds()) == 0 {
		if err := retry.Sleep(ctx, maxWitnessRetryDelay); err != nil {
			return err
		}
		if l.leader.Load() != l {
			return multiraft.ErrNotLeader
		}
	}
	return nil
}
