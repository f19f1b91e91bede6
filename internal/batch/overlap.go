package batch

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/reservation"
	"github.com/perkv/perkv/internal/routing"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Batches of different homes commit one after another on a common key, and each waits for every busy key. Thousands that overlap in
// several keys would exhaust a store's waits and their own deadlines. A client that observes such a queue sends its batches to an
// overlap home: a shared home at which they have one reservation for each key, and commit in groups.
//
// Two overlap homes with common keys would take turns too, and a home is the primary of its batches' locks. Each connected set of
// overlapping keys therefore has one home, in the range of its lowest key. A client knows only a part of a set, so it also adopts
// a lower home that the leader of one of its keys reports. Clients thus agree, and the outage of a range stops no other set.
// See journal/bugs/batches-exhaust-the-wait-limit.md.
const (
	// MinOverlapKeyCount exceeds the contended keys of one keyRole in a transfer between two wallets.
	MinOverlapKeyCount = 3
	// An attempt is slow after minSlowAttemptDuration plus slowRoundTripCount round trips.
	minSlowAttemptDuration = 100 * time.Millisecond
	slowRoundTripCount     = 16
	// overlapTTL is the lifetime of a key's last use. A set ends that long after the last slow attempt at an ordinary home, unless
	// its batches commit with a mean Sequence of minUsefulSequence, as in groups of four.
	overlapTTL          = 3 * time.Second
	minUsefulSequence   = 1.5
	sequenceSampleCount = 16 // The span of that moving average.
	// After a set has ended without such groups, as beside many transactions, only failed attempts form one for probationDuration.
	probationDuration  = 30 * time.Second
	maxOverlapKeyCount = 1 << 16

	// overlapHomeIndex follows the shared homes of uncontended batches, which must not wait for these groups.
	overlapHomeIndex = sharedHomeCount
)

// IsOverlapHomeKey reports whether key is an overlap home.
func IsOverlapHomeKey(key []byte) bool {
	return IsSharedHomeKey(key) && key[len(key)-1] == '0'+overlapHomeIndex
}

// overlapSet is a node of a disjoint-set forest. Only the other fields of a root are valid.
type overlapSet struct {
	parent       *overlapSet
	lowestKey    []byte
	expiryTime   time.Time
	meanSequence float64
	// multiEntityShare measures the attempts at the overlap home with two common keys of one role. The others need only their entity's home.
	multiEntityShare shareMeter
}

// findLiveRoot returns nil if s is nil or has expired.
func (s *overlapSet) findLiveRoot(now time.Time) *overlapSet {
	for s != nil && s.parent != nil {
		s = s.parent
	}
	if s == nil || now.After(s.expiryTime) {
		return nil
	}
	return s
}

// offerLowestKey makes key the lowest of the root s, unless key is empty or unusable, or s has a lower one.
func (s *overlapSet) offerLowestKey(key []byte, isUsable func(key []byte) bool) {
	if reservation.IsLowerHome(key, s.lowestKey) && isUsable(key) {
		s.lowestKey = bytes.Clone(key)
	}
}

// keyUse is the last attempt with a key that was slow or went to an overlap home.
type keyUse struct {
	batchIdentity uint64 // The same in all attempts of a batch.
	homeHash      reservation.KeyHash
	time          time.Time
	set           *overlapSet // Nil unless batches have overlapped in the key.
}

// overlapTable finds the sets of a client's overlapping keys. Its zero value is empty. It is safe for concurrent use.
type overlapTable struct {
	hasLiveSet atomic.Bool // While it is false, a batch that is not slow takes no mutex.

	mutex            sync.Mutex
	uses             map[reservation.KeyHash]keyUse
	expiryTime       time.Time // The latest of any set.
	hadUsefulGroups  bool      // Since hasLiveSet was set.
	probationEndTime time.Time
}

// findLowestKey returns the lowest key of the set that operations overlap, or nil. It ends a set for whose lowest key isUsable
// returns false, so that slow attempts form another.
func (t *overlapTable) findLowestKey(operations []*pb.BatchOperation, isUsable func(key []byte) bool) []byte {
	if len(operations) < MinOverlapKeyCount || !t.hasLiveSet.Load() {
		return nil
	}
	now := time.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now.After(t.expiryTime) {
		if t.hasLiveSet.Swap(false) && !t.hadUsefulGroups {
			t.probationEndTime = t.expiryTime.Add(probationDuration)
		}
		t.uses, t.hadUsefulGroups = nil, false
		return nil
	}
	var lowest *overlapSet
	var keys distinctKeyCounter
	for _, operation := range operations {
		hash := reservation.HashKey(operation.Key)
		set := t.uses[hash].set.findLiveRoot(now)
		if set != nil || isAddition(operation.Kind) { // A client with few callers knows only a part of the set.
			keys.addKey(hash)
		}
		if set != nil && (lowest == nil || bytes.Compare(set.lowestKey, lowest.lowestKey) < 0) {
			lowest = set
		}
	}
	if lowest == nil || !keys.isFull() {
		return nil
	}
	if !isUsable(lowest.lowestKey) {
		lowest.expiryTime = time.Time{}
		return nil
	}
	return lowest.lowestKey
}

// keyRole is a class of operations. An entity often has one key of each, such as a balance, a counter, a status and a last entry.
// Those are always used together, so they queue as one key does, and their batches need only the entity's own home.
type keyRole int

const (
	roleWrite keyRole = iota
	roleAddition
	roleCounter
	roleCondition
	roleCount
)

func getKeyRole(kind pb.OperationKind) keyRole {
	switch {
	case isAddition(kind):
		return roleAddition
	case kind == pb.OperationKind_OPERATION_KIND_INSERT_SEQUENCED:
		return roleCounter
	case isCondition(kind):
		return roleCondition
	}
	return roleWrite
}

// distinctKeyCounter counts distinct keys, up to MinOverlapKeyCount.
type distinctKeyCounter struct {
	hashes [MinOverlapKeyCount]reservation.KeyHash
	count  int
}

func (c distinctKeyCounter) isFull() bool { return c.count == MinOverlapKeyCount }

func (c *distinctKeyCounter) addKey(hash reservation.KeyHash) {
	if !c.isFull() && !slices.Contains(c.hashes[:c.count], hash) {
		c.hashes[c.count] = hash
		c.count++
	}
}

// overlapAttempt is an attempt that was slow, or that went to an overlap home.
type overlapAttempt struct {
	operations    []*pb.BatchOperation
	batchIdentity uint64
	homeKey       []byte
	// contendedRanks is pb.ExecuteBatchResponse.Ranks if the response has IsOverlapping. A client with few callers would not see
	// the overlap among its own batches.
	contendedRanks     []uint32
	hasManyCompetitors bool   // pb.ExecuteBatchResponse.HasManyCompetitors.
	competingHomeKey   []byte // pb.ExecuteBatchResponse.CompetingOverlapHomeKey.
	hasFailed          bool   // It timed out, or met a full queue or many busy keys.
	isCommitted        bool
	sequence           uint32
}

// recordAttempt joins the keys in which attempt overlaps other batches in one set, if there are MinOverlapKeyCount of them. Batches
// at one ordinary home already commit together, so they do not count. Nor do the keys of two entities, unless many homes compete for one.
// A key for which isUsable returns false is not the lowest.
func (t *overlapTable) recordAttempt(attempt overlapAttempt, isUsable func(key []byte) bool) {
	use := keyUse{batchIdentity: attempt.batchIdentity, homeHash: reservation.HashKey(attempt.homeKey), time: time.Now()}
	isAtOverlapHome := IsOverlapHomeKey(attempt.homeKey)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.makeRoom(len(attempt.operations), use.time)
	var commonKeys [][]byte
	var commonCount distinctKeyCounter
	var countsByRole [roleCount]distinctKeyCounter
	var usedSet *overlapSet
	entityCount := 0
	for index, operation := range attempt.operations {
		hash := reservation.HashKey(operation.Key)
		previous := t.uses[hash]
		isUsedByOther := previous.batchIdentity != use.batchIdentity && use.time.Sub(previous.time) <= overlapTTL &&
			(isAtOverlapHome || previous.homeHash != use.homeHash)
		isContended := index < len(attempt.contendedRanks) && attempt.contendedRanks[index] > 1
		if isUsedByOther || isContended {
			commonKeys = append(commonKeys, operation.Key)
			commonCount.addKey(hash)
			roleKeys := &countsByRole[getKeyRole(operation.Kind)]
			roleKeys.addKey(hash)
			entityCount = max(entityCount, roleKeys.count)
		}
		if use.set = previous.set.findLiveRoot(use.time); use.set != nil {
			usedSet = use.set
			usedSet.offerLowestKey(attempt.competingHomeKey, isUsable)
		}
		t.uses[hash] = use
	}
	if len(attempt.operations) > MaxQueuedKeyCount && attempt.hasFailed {
		// Two large batches share few of their keys. A set of only those would miss most further batches.
		commonKeys, entityCount = listKeys(attempt.operations), MinOverlapKeyCount
	}
	hasManyHomes := attempt.hasManyCompetitors
	if isAtOverlapHome && usedSet != nil { // The batches here would otherwise compete from the homes of their entities.
		usedSet.multiEntityShare.recordSample(entityCount > 1)
		hasManyHomes = usedSet.multiEntityShare.isHigh()
	}
	if entityCount < MinOverlapKeyCount && (!commonCount.isFull() || !hasManyHomes) {
		return
	}
	set := t.joinKeys(commonKeys, use.time, isUsable)
	set.offerLowestKey(attempt.competingHomeKey, isUsable)
	isNeeded := !isAtOverlapHome && (attempt.hasFailed || use.time.After(t.probationEndTime))
	if isAtOverlapHome && attempt.isCommitted {
		set.meanSequence += (float64(attempt.sequence) - set.meanSequence) / sequenceSampleCount
		isNeeded = set.meanSequence >= minUsefulSequence
		t.hadUsefulGroups = t.hadUsefulGroups || isNeeded
	}
	if isNeeded && set.lowestKey != nil {
		set.expiryTime = use.time.Add(overlapTTL)
		t.expiryTime = set.expiryTime
		t.hasLiveSet.Store(true)
	}
}

func listKeys(operations []*pb.BatchOperation) [][]byte {
	keys := make([][]byte, len(operations))
	for index, operation := range operations {
		keys[index] = operation.Key
	}
	return keys
}

// joinKeys puts keys and their sets in one set, and returns it.
func (t *overlapTable) joinKeys(keys [][]byte, now time.Time, isUsable func(key []byte) bool) *overlapSet {
	var root *overlapSet
	for _, key := range keys {
		switch set := t.uses[reservation.HashKey(key)].set.findLiveRoot(now); {
		case set == nil, set == root:
		case root == nil:
			root = set
		case bytes.Compare(set.lowestKey, root.lowestKey) < 0:
			root.parent, root = set, set
		default:
			set.parent = root
		}
	}
	if root == nil {
		root = new(overlapSet)
	}
	for _, key := range keys {
		hash := reservation.HashKey(key)
		use := t.uses[hash]
		use.set = root
		t.uses[hash] = use
		root.offerLowestKey(key, isUsable)
	}
	return root
}

// makeRoom keeps the table within maxOverlapKeyCount after keyCount more keys. It removes the keys outside of sets first.
func (t *overlapTable) makeRoom(keyCount int, now time.Time) {
	if len(t.uses)+keyCount > maxOverlapKeyCount {
		maps.DeleteFunc(t.uses, func(_ reservation.KeyHash, use keyUse) bool {
			return use.set.findLiveRoot(now) == nil || now.Sub(use.time) > overlapTTL
		})
		if len(t.uses) > maxOverlapKeyCount/2 {
			t.uses = nil
		}
	}
	if t.uses == nil {
		t.uses = make(map[reservation.KeyHash]keyUse)
	}
}

// isRouteUsable reports whether the range of key is cached, and is not known to lack a leader or to reject prewrites.
func (s *Sender) isRouteUsable(key []byte) bool {
	route := s.connection.Router.GetCachedRoute(key)
	return route != nil && !route.MayRefusePrewrite()
}

// selectOverlapHome returns the overlap home of operations and its route, or nil.
func (s *Sender) selectOverlapHome(operations []*pb.BatchOperation) ([]byte, *routing.Route) {
	lowestKey := s.overlaps.findLowestKey(operations, s.isRouteUsable)
	if lowestKey == nil {
		return nil, nil
	}
	route := s.connection.Router.GetCachedRoute(lowestKey)
	if route == nil {
		return nil, nil
	}
	return buildSharedHomeKey(route.Range, overlapHomeIndex), route
}

func (s *Sender) hasOverlapHome(request *pb.ExecuteBatchRequest) bool {
	homeKey, _ := s.selectOverlapHome(request.Operations)
	return homeKey != nil
}

// locateOverlapHome caches the route of homeKey, which may be empty, so that a set can adopt it. After a failure, the next response repeats it.
func (s *Sender) locateOverlapHome(ctx context.Context, homeKey []byte) {
	if len(homeKey) > 0 && s.connection.Router.GetCachedRoute(homeKey) == nil {
		ctx, cancel := context.WithTimeout(ctx, minSlowAttemptDuration)
		defer cancel()
		_, _ = s.connection.Router.LocateKey(ctx, homeKey)
	}
}

// recordOverlap follows an attempt of request at homeKey that took duration, and ended with response and err.
func (s *Sender) recordOverlap(
	request *pb.ExecuteBatchRequest, homeKey []byte, duration time.Duration, response *pb.ExecuteBatchResponse, err error,
) {
	isSlow := s.isSharingForced || duration > minSlowAttemptDuration+slowRoundTripCount*s.connection.Meta.GetRoundTripTime() ||
		err != nil && (kv.ConvertError(err).IsQueueFull || response.IsOverlapping)
	if len(request.Operations) < MinOverlapKeyCount || !isSlow && !IsOverlapHomeKey(homeKey) {
		return
	}
	attempt := overlapAttempt{
		operations: request.Operations, batchIdentity: cmp.Or(request.Priority, request.BatchId), homeKey: homeKey,
		hasFailed: err != nil, isCommitted: err == nil && response.CommitTs != 0, sequence: response.Sequence,
		competingHomeKey: response.CompetingOverlapHomeKey, hasManyCompetitors: response.HasManyCompetitors,
	}
	if response.IsOverlapping {
		attempt.contendedRanks = response.Ranks
	}
	s.overlaps.recordAttempt(attempt, s.isRouteUsable)
}
