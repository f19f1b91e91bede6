package meta

import (
	"context"
	"errors"
	"slices"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/multiraft"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/syncutil"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Voters that restart on old disks can follow a deposed leader again, and attest its term. The confirmation of start_confirmation.go
// therefore holds only for the incarnations that the leader knew before it. After any other has appeared, the leader issues no timestamp
// and has nothing witnessed until it has repeated the confirmation.
//
// That quorum shares a member with the quorum of any later term that has acknowledged anything. The member either knows that
// term, or has lost it with its disk, which the witnesses reveal.

// confirmedVoters is the result of one confirmation.
type confirmedVoters struct {
	list       *multiraft.VoterList // Nil before the first confirmation of the term.
	superseded chan struct{}        // It is closed when the next confirmation has succeeded.
}

// runVoterConfirmations is the only writer of startConfirmation.voters.
func (l *leader) runVoterConfirmations(ctx context.Context) {
	for ctx.Err() == nil {
		previous, next := l.confirmation.voters.Load(), l.group.ListVoters(l.term)
		switch {
		case next == nil:
			_ = retry.Sleep(ctx, minWitnessRetryDelay)
		case previous.list.IsCurrent():
			select {
			case <-l.confirmation.wake:
			case <-ctx.Done():
			}
		case previous.list != nil && !hasRestartedVoter(previous.list, next) || l.waitForConfirmedQuorum(ctx, previous.list) == nil:
			l.confirmation.voters.Store(&confirmedVoters{next, make(chan struct{})})
			close(previous.superseded)
		}
	}
}

// hasRestartedVoter reports whether a voter of previous has another nonce in next.
func hasRestartedVoter(previous, next *multiraft.VoterList) bool {
	return slices.ContainsFunc(next.Voters, func(voter *pb.Voter) bool {
		known := findVoter(previous, kv.GetNodeID(voter.ReplicaId))
		return known != nil && known.Nonce != voter.Nonce
	})
}

// findVoter returns nil if list is nil, or lacks nodeID.
func findVoter(list *multiraft.VoterList, nodeID kv.NodeID) *pb.Voter {
	if list != nil {
		for _, voter := range list.Voters {
			if kv.GetNodeID(voter.ReplicaId) == nodeID {
				return voter
			}
		}
	}
	return nil
}

// isAttestedBy reports whether the member at address still runs the incarnation of voter, which may be nil, and knows no later term.
func (l *leader) isAttestedBy(ctx context.Context, address string, voter *pb.Voter) bool {
	request := &pb.AttestTermRequest{ReplicaId: voter.GetReplicaId(), Nonce: voter.GetNonce(), Term: l.term}
	return request.Nonce != 0 && l.server.callMember(ctx, address, transport.MethodAttestTerm, request, &pb.Empty{}, probeTimeout) == nil
}

// areVotersConfirmed reports whether the last confirmation covers every incarnation that the leader has counted.
func (l *leader) areVotersConfirmed() bool { return l.confirmation.voters.Load().list.IsCurrent() }

// waitForConfirmedVoters returns nil once areVotersConfirmed holds, or ctx.Err().
func (l *leader) waitForConfirmedVoters(ctx context.Context) error {
	for voters := l.confirmation.voters.Load(); !voters.list.IsCurrent(); voters = l.confirmation.voters.Load() {
		syncutil.SendSignal(l.confirmation.wake)
		select {
		case <-voters.superseded:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// oracleGroup is the oracle.Group of a leader. Other callers of ConfirmLeadership, such as the status, must not wait for the stores.
type oracleGroup struct{ *leader }

// ConfirmLeadership implements oracle.Group.
func (g oracleGroup) ConfirmLeadership(done func(error)) {
	g.leader.ConfirmLeadership(func(err error) {
		if err != nil || g.areVotersConfirmed() {
			done(err)
		} else if !g.host.StartGoroutine(func() { done(g.waitBrieflyForConfirmedVoters()) }) {
			done(multiraft.ErrNotLeader)
		}
	})
}

// waitBrieflyForConfirmedVoters returns a transient error after overdueWaitDuration, or at the end of the term.
func (l *leader) waitBrieflyForConfirmedVoters() error {
	ctx, cancel := context.WithTimeout(l.termContext, overdueWaitDuration)
	defer cancel()
	err := l.waitForConfirmedVoters(ctx)
	if errors.Is(err, context.DeadlineExceeded) {
		return kv.NewError(pb.Code_CODE_UNAVAILABLE, "no transaction can start, because the disks of the restarted meta members are not "+
			"confirmed yet: `perkv status` has the details")
	} else if err != nil {
		return multiraft.ErrNotLeader
	}
	return nil
}
