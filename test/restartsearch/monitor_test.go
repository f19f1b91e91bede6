package restartsearch

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/multiraft"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// groupKey names a Raft group. Meta has the same id as the first range.
type groupKey struct {
	isMeta bool
	id     uint64
}

var metaGroup = groupKey{isMeta: true, id: 1}

func (k groupKey) String() string {
	if k.isMeta {
		return "meta"
	}
	return fmt.Sprint("range", k.id)
}

// leaderRecord is what the messages of one term reveal about its leader.
type leaderRecord struct {
	host        string
	nonce       uint64
	entryTerms  map[uint64]uint64 // By index.
	memberships map[uint64]*pb.Membership
	commitIndex uint64
}

// committedEntry has the term of an entry, and the lowest term whose leader has reported it as committed.
type committedEntry struct{ term, commitTerm uint64 }

// groupState is the part of a groupRecord that schedules read.
type groupState struct {
	leaderHost          string         // Of the highest term.
	committed, proposed *pb.Membership // The newest ones. They are nil until a change or the directory has named them.
}

type groupRecord struct {
	groupState
	leaders                  map[uint64]*leaderRecord // By term.
	entries                  map[uint64]committedEntry
	leaderTerm, campaignTerm uint64
}

// monitor checks Raft's safety properties on the messages that nodes send, whether or not those arrive.
type monitor struct {
	mutex  sync.Mutex
	groups map[groupKey]*groupRecord
	hosts  map[kv.NodeID]string
}

func newMonitor() *monitor {
	return &monitor{groups: map[groupKey]*groupRecord{}, hosts: map[kv.NodeID]string{}}
}

func (m *monitor) getGroupLocked(key groupKey) *groupRecord {
	if m.groups[key] == nil {
		m.groups[key] = &groupRecord{leaders: map[uint64]*leaderRecord{}, entries: map[uint64]committedEntry{}}
	}
	return m.groups[key]
}

// recordMessage returns a description if message is the first to show an entry or a campaign, and an error for a violation.
func (m *monitor) recordMessage(key groupKey, from, to string, message multiraft.MessageSummary) (event string, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hosts[kv.GetNodeID(message.From)], m.hosts[kv.GetNodeID(message.To)] = from, to
	g := m.getGroupLocked(key)
	if message.IsVoteRequest && message.Term > g.campaignTerm {
		g.campaignTerm = message.Term
		return fmt.Sprintf("%s campaigns in %v for term=%d", from, key, message.Term), nil
	}
	if !message.IsFromLeader {
		return "", nil
	}
	leader := g.leaders[message.Term]
	if leader == nil {
		leader = &leaderRecord{host: from, nonce: message.SenderNonce, entryTerms: map[uint64]uint64{}, memberships: map[uint64]*pb.Membership{}}
		g.leaders[message.Term] = leader
	}
	if leader.nonce != message.SenderNonce {
		return "", fmt.Errorf("two leaders: processes on %s and %s lead %v in term=%d", leader.host, from, key, message.Term)
	}
	if message.Term > g.leaderTerm {
		g.leaderTerm, g.leaderHost = message.Term, from
	}
	if message.PreviousIndex != 0 {
		leader.entryTerms[message.PreviousIndex] = message.PreviousTerm
	}
	for _, entry := range message.Entries {
		if leader.entryTerms[entry.Index] == 0 && entry.Term == message.Term {
			event = fmt.Sprintf("%s appends index=%d to %v in term=%d", from, entry.Index, key, entry.Term)
		}
		leader.entryTerms[entry.Index] = entry.Term
		if entry.Membership != nil {
			leader.memberships[entry.Index], g.proposed = entry.Membership, selectNewer(g.proposed, entry.Membership)
		}
	}
	leader.commitIndex = max(leader.commitIndex, message.CommitIndex)
	for index, membership := range leader.memberships {
		if index <= leader.commitIndex {
			g.committed = selectNewer(g.committed, membership)
		}
	}
	if key.isMeta { // Meta may discard a committed entry that it has not acknowledged.
		return event, nil
	}
	return event, g.checkCommittedEntries(key, message.Term)
}

// checkCommittedEntries records the commits of the leader of term, and compares them with the logs of all later leaders.
func (g *groupRecord) checkCommittedEntries(key groupKey, term uint64) error {
	leader := g.leaders[term]
	for index, entryTerm := range leader.entryTerms {
		if known, isKnown := g.entries[index]; index <= leader.commitIndex && (!isKnown || term < known.commitTerm) {
			g.entries[index] = committedEntry{term: entryTerm, commitTerm: term}
		}
	}
	for laterTerm, later := range g.leaders {
		for index, entryTerm := range later.entryTerms {
			if entry, isCommitted := g.entries[index]; isCommitted && laterTerm > entry.commitTerm && entryTerm != entry.term {
				return fmt.Errorf("lost commit: %s committed index=%d of %v in term=%d, and %s leads in term=%d without it",
					g.leaders[entry.commitTerm].host, index, key, entry.commitTerm, later.host, laterTerm)
			}
		}
	}
	return nil
}

func selectNewer(known, reported *pb.Membership) *pb.Membership {
	if known == nil || reported.Version >= known.Version {
		return reported
	}
	return known
}

// recordRoute adds the membership of a range that no message has named, such as the result of a split.
func (m *monitor) recordRoute(route *pb.RangeRoute) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	g := m.getGroupLocked(groupKey{id: route.Range.RangeId})
	g.committed, g.proposed = selectNewer(g.committed, route.Range.Membership), selectNewer(g.proposed, route.Range.Membership)
}

// recordInitialMembers adds the membership with which meta has started.
func (m *monitor) recordInitialMembers(members []*pb.NodeStatus) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	membership := &pb.Membership{}
	for _, member := range members {
		membership.Voters = append(membership.Voters, kv.NewReplicaID(1, member.NodeId))
	}
	g := m.getGroupLocked(metaGroup)
	g.committed, g.proposed = selectNewer(g.committed, membership), selectNewer(g.proposed, membership)
}

func (m *monitor) recordHost(nodeID kv.NodeID, host string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hosts[nodeID] = host
}

func (m *monitor) getState(key groupKey) groupState {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.getGroupLocked(key).groupState
}

// listHosts returns the sorted hosts of replicaIDs.
func (m *monitor) listHosts(replicaIDs ...kv.ReplicaID) []string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	hosts := map[string]bool{}
	for _, replicaID := range replicaIDs {
		hosts[m.hosts[kv.GetNodeID(replicaID)]] = true
	}
	return slices.Sorted(maps.Keys(hosts))
}

// listVoterSets returns each set of voters in which a leader of key may need a majority.
func (m *monitor) listVoterSets(key groupKey) (voterSets [][]string) {
	state := m.getState(key)
	for _, membership := range []*pb.Membership{state.proposed, state.committed} {
		for _, voters := range [][]kv.ReplicaID{membership.GetVoters(), membership.GetOutgoingVoters()} {
			if len(voters) > 0 {
				voterSets = append(voterSets, m.listHosts(voters...))
			}
		}
	}
	return voterSets
}

// listGroups returns meta, or the ranges.
func (m *monitor) listGroups(isMeta bool) []groupKey {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Keys(m.groups)), func(key groupKey) bool { return key.isMeta != isMeta })
}
