package meta

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/oracle"
	"github.com/perkv/perkv/internal/meta/state"
	"github.com/perkv/perkv/internal/multiraft"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	directiveInterval = 200 * time.Millisecond
	// The default of Config.MaxOracleRequestRate takes 40% of the cores if a request and its reply cost 80 us.
	requestRatePerCore    = 5000
	minDefaultRequestRate = 20_000
	// One store in storesPerRelay is a relay. With fewer than minRelayCount relays, pacing alone limits the rate.
	storesPerRelay = 8
	minRelayCount  = 2
	// minReportedSilenceMs is two intervals of a store's heartbeats, and less than its peers take to find it unreachable.
	minReportedSilenceMs = 500
)

// directive is an immutable OracleDirective with the list from which its voters were taken.
type directive struct {
	message *pb.OracleDirective
	voters  *multiraft.VoterList
}

// serveTimestamps answers without a goroutine of its own: at once, or from the leadership confirmation.
func (s *Server) serveTimestamps(request *pb.GetTimestampsRequest, responder transport.Responder) bool {
	l := s.getLeader()
	if l == nil {
		responder.Reply(nil, s.convertError(multiraft.ErrNotLeader))
		return true
	}
	if err := l.checkWitnesses(); err != nil { // The request would time out without a cause.
		responder.Reply(nil, err)
		return true
	}
	l.requestCount.Add(1)
	s.metrics.timestampRequests.Inc()
	s.metrics.timestamps.Add(float64(request.Count))
	current, response := l.directive.Load(), &pb.GetTimestampsResponse{}
	if request.DirectiveTerm == current.message.Term && request.DirectiveVersion == current.message.Version {
		response.IsUnconfirmed = request.IsConfirmedByCaller && current.voters.IsCurrent() && l.areVotersConfirmed()
	} else if request.AcceptsDirective {
		response.Directive = current.message
	}
	sendReply := func(lastTS kv.Timestamp, err error) {
		if response.LastTs = lastTS; err != nil {
			responder.Reply(nil, s.convertError(err))
			return
		}
		responder.Reply(response, nil)
	}
	if response.IsUnconfirmed {
		l.oracle.GetUnconfirmedTimestamps(request.Count, sendReply)
	} else {
		l.oracle.GetTimestamps(request.Count, sendReply)
	}
	return true
}

// attestTerm answers CODE_NOT_LEADER, with the new leader if it is known, when the term has ended.
func (s *Server) attestTerm(request *pb.AttestTermRequest, responder transport.Responder) bool {
	var group *multiraft.Group
	if m := s.member.Load(); m != nil {
		group = m.machine.group.Load()
	}
	switch {
	case group != nil && group.AttestTerm(request.ReplicaId, request.Nonce, request.Term):
		responder.Reply(nil, nil)
	case group != nil && group.GetTerm() > request.Term:
		responder.Reply(nil, s.convertError(multiraft.ErrNotLeader))
	default:
		responder.Reply(nil, kv.NewError(pb.Code_CODE_UNAVAILABLE, "meta member %s does not run replica_id=%x nonce=%x",
			s.config.AdvertiseAddress, request.ReplicaId, request.Nonce))
	}
	return true
}

// runDirectives keeps the directive in step with the voters, the request rate and the healthy stores.
func (l *leader) runDirectives(ctx context.Context) {
	throttle := oracle.Throttle{MaxRate: float64(cmp.Or(l.server.config.MaxOracleRequestRate,
		max(requestRatePerCore*runtime.GOMAXPROCS(0), minDefaultRequestRate)))}
	var relayAddresses []string
	for {
		startTime, intervalEnd := time.Now(), time.After(directiveInterval)
		for isIntervalOver := false; !isIntervalOver; {
			l.publishDirective(&throttle, relayAddresses)
			select {
			case <-l.silenceChanges:
			case <-intervalEnd:
				isIntervalOver = true
			case <-ctx.Done():
				return
			}
		}
		if relayAddresses = nil; throttle.IsActive() {
			relayAddresses = l.selectRelays()
		}
		throttle.UpdateLevel(float64(l.requestCount.Swap(0))/time.Since(startTime).Seconds(), len(relayAddresses) > 0)
	}
}

func (l *leader) publishDirective(throttle *oracle.Throttle, relayAddresses []string) {
	previous := l.directive.Load().message
	next := &directive{voters: l.group.ListVoters(l.term), message: &pb.OracleDirective{
		Term: l.term, Version: previous.Version, SendIntervalUs: uint32(throttle.GetSendInterval().Microseconds()),
		SilentAddresses: l.listSilentAddresses(),
	}}
	if next.voters == nil {
		return
	}
	if fraction := throttle.GetRelayedFraction(); fraction > 0 && len(relayAddresses) > 0 {
		next.message.RelayedFraction, next.message.RelayAddresses = fraction, relayAddresses
	}
	next.message.Voters = next.voters.Voters
	for _, voter := range next.message.Voters {
		voter.Address = l.resolveAddress(kv.GetNodeID(voter.ReplicaId))
	}
	if !proto.Equal(next.message, previous) {
		next.message.Version++
	}
	l.directive.Store(next)
	if (previous.RelayedFraction > 0) != (next.message.RelayedFraction > 0) {
		l.server.logger.Info("timestamp relays changed", "relay_count", len(next.message.RelayAddresses))
	}
}

// listSilentAddresses returns the stores that a peer cannot reach, and that have sent no heartbeat for minReportedSilenceMs or in this term.
func (l *leader) listSilentAddresses() (addresses []string) {
	current, uptimeMs := l.getState(), l.clock.readUptimeMs()
	isUnreachable := map[kv.NodeID]bool{}
	isHeard := func(activity storeActivity) bool {
		return activity.statistics != nil && activity.getSilenceMs(uptimeMs) < minReportedSilenceMs
	}
	for record := range current.ListStores() {
		if activity := l.stores.getActivity(record.NodeId); isHeard(activity) {
			for _, peerID := range activity.statistics.UnreachablePeerIds {
				isUnreachable[peerID] = true
			}
		}
	}
	for record := range current.ListStores() {
		if isUnreachable[record.NodeId] && !state.IsRetired(record) && !isHeard(l.stores.getActivity(record.NodeId)) {
			addresses = append(addresses, record.Address)
		}
	}
	return addresses
}

// selectRelays returns the first healthy store of every storesPerRelay stores, so a failure replaces only one relay.
func (l *leader) selectRelays() (addresses []string) {
	for stores := range slices.Chunk(l.listStores(l.getState()), storesPerRelay) {
		if index := slices.IndexFunc(stores, func(store storeView) bool { return store.AcceptsLeaders }); index >= 0 {
			addresses = append(addresses, stores[index].record.Address)
		}
	}
	if len(addresses) < minRelayCount {
		return nil
	}
	return addresses
}
