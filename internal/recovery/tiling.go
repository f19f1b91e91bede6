package recovery

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// This file selects the source of every key from the surviving replicas. It performs no I/O.
//
// Ranges split and never merge, so of two overlapping ranges the one with the higher committed version is newer. For example, store A
// has range 1 as [a, z) at version 1, and missed its split at m. If range 2, [m, z) at version 2, is live elsewhere, A supplies [a, m).

// candidate is one replica of a surviving store.
type candidate struct {
	*pb.ReplicaSummary
	storeID   kv.NodeID
	replicaID kv.ReplicaID
	parent    *candidate // Not nil if a split in the log of parent has yet to create the replica.
	group     *group
}

// group holds the replicas of one range id.
type group struct {
	rangeID    kv.RangeID
	candidates []*candidate
	lastEntry  *pb.EntryId         // Of the most recent log.
	committed  *pb.RangeDescriptor // The newest descriptor of the candidates.
	membership *pb.Membership      // The newest one of the candidates and of meta's directory.
	termStarts []*pb.EntryId       // From meta's directory. Each is committed.
	isLive     bool                // A majority of its voters survives.
}

// claim offers the span of descriptor. Claims are served in the order of compareClaims.
type claim struct {
	descriptor *pb.RangeDescriptor
	source     *candidate // Nil for a live range.
}

type survivors struct {
	stores []*pb.InspectStoreResponse // Ascending by node id.
	logs   map[kv.NodeID]map[kv.RangeID]*pb.LogSummary
	groups map[kv.RangeID]*group
}

func newSurvivors(stores []*pb.InspectStoreResponse, directory []*pb.RangeStatus) *survivors {
	s := &survivors{stores: stores, logs: map[kv.NodeID]map[kv.RangeID]*pb.LogSummary{}, groups: map[kv.RangeID]*group{}}
	for _, store := range stores {
		storeID, candidates := store.Store.NodeId, map[kv.RangeID]*candidate{}
		s.logs[storeID] = map[kv.RangeID]*pb.LogSummary{}
		for _, log := range store.Logs {
			s.logs[storeID][log.RangeId] = log
		}
		for _, replica := range store.Replicas {
			rangeID := replica.Range.RangeId
			s.groups[rangeID] = cmp.Or(s.groups[rangeID], &group{rangeID: rangeID})
			candidates[rangeID] = &candidate{replica, storeID, replica.ReplicaId, candidates[replica.ParentRangeId], s.groups[rangeID]}
			s.groups[rangeID].addCandidate(candidates[rangeID])
		}
	}
	for _, entry := range directory { // Excluded replicas may be all that is left of a range, and a majority of a former membership.
		if g := s.groups[entry.Route.Range.RangeId]; g != nil {
			g.addMembership(entry.Route.Range.Membership)
			g.termStarts = append(g.termStarts, entry.TermStarts...)
		}
	}
	for _, g := range s.groups {
		g.isLive = s.hasMajority(g)
	}
	return s
}

func (g *group) addCandidate(c *candidate) {
	g.candidates, g.lastEntry = append(g.candidates, c), slices.MaxFunc([]*pb.EntryId{g.lastEntry, c.LastEntry}, kv.CompareEntries)
	if cmp.Or(cmp.Compare(c.Range.Version, g.committed.GetVersion()),
		cmp.Compare(c.Range.Membership.Version, g.committed.GetMembership().GetVersion())) > 0 {
		g.committed = c.Range
	}
	g.addMembership(c.Range.Membership)
}

func (g *group) addMembership(membership *pb.Membership) {
	if g.membership == nil || membership.Version > g.membership.Version {
		g.membership = membership
	}
}

// compareLogs orders by the last entry, as Raft does. Among equal logs it prefers a replica that exists, and then the lower store id.
func compareLogs(a, b *candidate) int {
	return cmp.Or(kv.CompareEntries(a.LastEntry, b.LastEntry), compareFlags(a.parent == nil, b.parent == nil), cmp.Compare(b.storeID, a.storeID))
}

func compareFlags(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

// hasMajority reports whether the surviving voters of g can elect a leader. A voter that has lost an entry that no survivor has votes
// for none of them.
func (s *survivors) hasMajority(g *group) bool {
	isMajority := func(voters []kv.ReplicaID) bool {
		voteCount := 0
		for _, voter := range voters {
			logs, isSurvivor := s.logs[kv.GetNodeID(voter)]
			if log := logs[g.rangeID]; isSurvivor && log.GetTombstone() < voter && log.GetReplicaId() <= voter &&
				kv.CompareEntries(log.GetLostEntry(), g.lastEntry) <= 0 {
				voteCount++
			}
		}
		return voteCount > len(voters)/2
	}
	return isMajority(g.membership.Voters) && (len(g.membership.OutgoingVoters) == 0 || isMajority(g.membership.OutgoingVoters))
}

// isUsable reports whether the recovery can apply every log that leads to the data of c. It must not end a member of a live range.
func (c *candidate) isUsable() bool {
	return !c.isLiveMember() && (c.parent == nil || c.parent.isUsable())
}

func (c *candidate) isLiveMember() bool {
	return c.group.isLive && kv.FindReplica(c.group.membership, c.storeID) == c.replicaID
}

// isAwaitingSnapshot reports whether c is a member of a live range that no log will split, and whose data another survivor can replace.
func (c *candidate) isAwaitingSnapshot() bool {
	return c.isLiveMember() && c.HasRejectedSnapshot && c.Range.Version < c.group.committed.Version
}

// getReplacedIndex returns the lowest index in the log of c at which a later term has committed an entry, or 0. A later term alone proves
// nothing, because its leader may have kept the whole log, whose last entries may then be acknowledged.
func (c *candidate) getReplacedIndex() (index uint64) {
	for _, start := range c.group.termStarts {
		if start.Term > c.LastEntry.GetTerm() && start.Index <= cmp.Or(index, c.LastEntry.GetIndex()) {
			index = start.Index
		}
	}
	return index
}

// appendExcluded appends c and its ancestors to excluded, as far as they belong to live ranges and are new to it. c is usable.
func (c *candidate) appendExcluded(excluded []Replica) []Replica {
	for ; c != nil; c = c.parent {
		if replica := (Replica{c.group.rangeID, c.replicaID}); c.group.isLive && !slices.Contains(excluded, replica) {
			excluded = append(excluded, replica)
		}
	}
	return excluded
}

// listClaims returns the claims in the order in which they are served. Each replica claims the newest span of its range, for which the
// most recent log wins. It also claims its own span, since it may be all that is left of a range that has split off.
func (s *survivors) listClaims() (claims []claim) {
	for _, g := range s.groups {
		if g.isLive {
			claims = append(claims, claim{descriptor: g.committed})
		}
		for _, c := range g.candidates {
			claims = append(claims, claim{g.committed, c}, claim{c.Range, c})
		}
	}
	slices.SortFunc(claims, func(a, b claim) int { return compareClaims(b, a) })
	return claims
}

func compareClaims(a, b claim) int {
	order := cmp.Or(cmp.Compare(a.descriptor.Version, b.descriptor.Version), compareFlags(a.source == nil, b.source == nil))
	if order != 0 || a.source == nil {
		return order
	}
	return compareLogs(a.source, b.source)
}

// selectRanges returns the ranges that tile the key space together with the live ones, and the Plan.ExcludedReplicas. It fails with
// CODE_UNAVAILABLE while the best source of a span depends on a member of a live range, which is about to apply a split.
func (s *survivors) selectRanges() (ranges []PlannedRange, excluded []Replica, err error) {
	claims := s.listClaims()
	boundaries := [][]byte{nil}
	for _, c := range claims {
		boundaries = append(boundaries, c.descriptor.StartKey, c.descriptor.EndKey)
	}
	slices.SortFunc(boundaries, bytes.Compare)
	boundaries = slices.CompactFunc(boundaries, bytes.Equal)
	// owners[i] is the claim of the keys from boundaries[i] to the next boundary.
	owners := make([]*claim, len(boundaries))
	for claimIndex, c := range claims {
		index, _ := slices.BinarySearchFunc(boundaries, c.descriptor.StartKey, bytes.Compare)
		for ; index < len(boundaries) && kv.IsBeforeEnd(boundaries[index], c.descriptor.EndKey); index++ {
			owners[index] = cmp.Or(owners[index], &claims[claimIndex])
		}
	}
	boundaries = append(boundaries, nil)
	for index, owner := range owners {
		planned := PlannedRange{StartKey: boundaries[index], EndKey: boundaries[index+1]}
		switch {
		case owner != nil && owner.source == nil:
			continue
		case index > 0 && owner == owners[index-1]:
			ranges[len(ranges)-1].EndKey = planned.EndKey
			continue
		case owner == nil:
			planned.IsEmpty, planned.StoreID = true, s.selectEmptyRangeStore()
		case !owner.source.isUsable() && !owner.source.isAwaitingSnapshot():
			return nil, nil, kv.NewError(pb.Code_CODE_UNAVAILABLE, "the best copy of %s is on store %d, in a replica that a live range has yet to "+
				"split: if this lasts, restart that store, and if it does not serve, run `perkv node declare-lost` for each lost store",
				planned.FormatSpan(), owner.source.storeID)
		default:
			source := owner.source
			planned.IsSourceMember, planned.ReplacedIndex = source.isAwaitingSnapshot(), source.getReplacedIndex()
			if !planned.IsSourceMember {
				excluded = source.appendExcluded(excluded)
			}
			planned.StoreID, planned.SourceRangeID, planned.CompleteTS = source.storeID, source.group.rangeID, source.CompleteTs
			planned.LastTerm, planned.LastIndex, planned.LastCommitTS = source.LastEntry.GetTerm(), source.LastEntry.GetIndex(), source.LastCommitTs
		}
		ranges = append(ranges, planned)
	}
	return ranges, excluded, nil
}

// selectEmptyRangeStore prefers a store without corrupt replicas, whose records would remain in the span.
func (s *survivors) selectEmptyRangeStore() kv.NodeID {
	index := slices.IndexFunc(s.stores, func(store *pb.InspectStoreResponse) bool { return !store.HasQuarantine })
	return s.stores[max(index, 0)].Store.NodeId
}

// listRetiredRanges returns the ranges without a majority, and those of which only logs without data are left.
func (s *survivors) listRetiredRanges() []kv.RangeID {
	isRetired := map[kv.RangeID]bool{}
	for rangeID, g := range s.groups {
		if !g.isLive {
			isRetired[rangeID] = true
		}
	}
	for _, logs := range s.logs {
		for rangeID, log := range logs {
			if s.groups[rangeID] == nil && log.ReplicaId != 0 {
				isRetired[rangeID] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(isRetired))
}
