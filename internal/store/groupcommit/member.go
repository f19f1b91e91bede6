package groupcommit

import (
	"bytes"
	"slices"
	"time"

	"github.com/perkv/perkv/internal/batch"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/reservation"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// signal wakes the goroutine of a member.
type signal uint8

const (
	signalDone signal = iota // The member has left its home, with a result in its response or with a retryCause.
	signalLead               // The member's goroutine runs the next group.
)

// keyValue is a key with the value that was read for it.
type keyValue struct {
	key   []byte
	value batch.Value
}

// member is a batch at its home. While it is queued, its fields belong to the home's mutex; while it is in a group, to
// the goroutine that runs the group.
type member struct {
	batch.Plan
	request       *pb.ExecuteBatchRequest
	response      *pb.ExecuteBatchResponse
	namedKeyCount int // The first elements of Keys, which the operations name. The others are rows of sequenced inserts.
	homeKeyIndex  int // In Keys, or -1 for a shared home that no operation uses.
	priority      kv.Timestamp
	arrivalTime   time.Time
	deadline      time.Time
	signals       chan signal

	claims              []*claim // For each of Keys. Nil for the home key.
	rowCells            []int    // The cells that the sequenced inserts have read, in the running group.
	isQueued            bool     // The home had other members when the attempt began.
	isInGroup           bool
	isBeingResolved     bool // A resolution of the id was in progress when the group was collected.
	hasLeft             bool
	abortCount          int
	busyKeyCount        int   // That the requests of this attempt have skipped, if isOversized.
	bypassCount         int   // The groups that have consumed its claims while it waited for others.
	reservesBlindWrites bool  // In this attempt.
	readsRows           bool  // A row of a sequenced insert may exist or be locked.
	hasLostToOthers     bool  // Other writers of its keys have ended an attempt.
	isBehindOlderBatch  bool  // An attempt has met an older batch of another home.
	isBehindOlderMember bool  // An attempt has met an older batch at an overlap home.
	spaceError          error // Not nil if a range has refused the dry run of this attempt for lack of disk space.
	retryCause          error // Not nil if the attempt had no effect and another may succeed.

	// A failed condition holds at failureTS if the keys of unvalidated have their values there.
	failureTS   kv.Timestamp
	unvalidated []keyValue

	inlineKeys                 [inlineKeyCount]batch.PlanKey
	inlineRowCells             [2]int
	inlineKeyIndexes           [inlineKeyCount]int
	inlineClaims, inlineUnread [inlineKeyCount]*claim
}

// inlineKeyCount is the number of operations up to which a member needs no further memory.
const inlineKeyCount = 6

// initialize makes the unused m the batch of request.
func (m *member) initialize(request *pb.ExecuteBatchRequest, response *pb.ExecuteBatchResponse) error {
	operationCount := len(request.Operations)
	if request.BatchId == 0 || int(request.HomeIndex) >= operationCount {
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT,
			"batch has batch_id=%d and home_index=%d: expected an oracle timestamp and an index below %d",
			request.BatchId, request.HomeIndex, operationCount)
	}
	plan, err := batch.BuildPlan(request.Operations, m.inlineKeys[:0], m.inlineKeyIndexes[:0])
	if err != nil {
		return err
	}
	if operationCount > batch.MaxOperationCount || plan.Size > batch.MaxSize {
		return kv.NewError(pb.Code_CODE_TOO_LARGE,
			"batch has %d operations and %d bytes: the limits of one request are %d operations and %d bytes",
			operationCount, plan.Size, batch.MaxOperationCount, batch.MaxSize)
	}
	m.Plan, m.request, m.response, m.homeKeyIndex = plan, request, response, plan.KeyIndexes[request.HomeIndex]
	m.namedKeyCount = len(plan.Keys)
	if m.hasSharedHome() {
		m.homeKeyIndex = slices.IndexFunc(plan.Keys, func(key batch.PlanKey) bool {
			return bytes.Equal(key.Key, request.SharedHomeKey)
		})
		return kv.ValidateKey(request.SharedHomeKey)
	}
	return nil
}

func (m *member) hasSharedHome() bool { return len(m.request.SharedHomeKey) > 0 }

func (m *member) getHomeKey() []byte {
	if m.hasSharedHome() {
		return m.request.SharedHomeKey
	}
	return m.Keys[m.homeKeyIndex].Key
}

func (m *member) isExpired(now time.Time) bool { return !now.Before(m.deadline) }

func (m *member) isLarge() bool { return len(m.Keys) > reservation.MaxSmallKeyCount }

// isOversized reports whether m leaves its home instead of waiting for many keys.
func (m *member) isOversized() bool {
	return len(m.Keys) > maxQueuedKeyCount && !batch.IsOverlapHomeKey(m.request.SharedHomeKey)
}

// usesBulkRequests is false after a loss at an overlap home. A request that its members share then needs the priority of the
// oldest: with a younger one, it can wait for a transaction that waits for the home's other claims.
func (m *member) usesBulkRequests() bool {
	return len(m.Keys) > maxQueuedKeyCount && (!m.hasLostToOthers || !batch.IsOverlapHomeKey(m.request.SharedHomeKey))
}

// newTimeoutError leaves a large batch to its client once other writers have outrun it here in a repeated request. A
// transaction can hold all of its reservations for as long as it needs. A batch behind older ones only awaits its turn,
// unless it has over maxQueuedKeyCount keys.
func (m *member) newTimeoutError(cause error) *pb.Error {
	keepsWaiting := m.isBehindOlderBatch && !m.usesBulkRequests() || m.isBehindOlderMember
	if m.isLarge() && m.hasLostToOthers && !keepsWaiting && (m.request.Priority != 0 || m.isOversized()) {
		return m.newContentionError(cause)
	}
	return kv.NewError(pb.Code_CODE_UNAVAILABLE, "batch_id=%d timed out after %d aborts: %v",
		m.request.BatchId, m.abortCount, cause)
}

// newContentionError makes the client send m to an overlap home, or run it as a transaction.
func (m *member) newContentionError(cause error) *pb.Error {
	return kv.NewError(pb.Code_CODE_TOO_LARGE, "batch_id=%d has too many contended keys for a group: %v", m.request.BatchId, cause)
}

// needsReservation reports whether m waits for the claim of m.Keys[index].
func (m *member) needsReservation(index int) bool {
	return m.Keys[index].IsRead || m.reservesBlindWrites
}

// isStarved reports whether m has expired while it waited only for claims that the groups of other members had consumed.
func (m *member) isStarved(now time.Time) bool {
	if !m.isLarge() || !m.isExpired(now) {
		return false
	}
	for index, c := range m.claims {
		if c != nil && !c.hasRank && m.needsReservation(index) {
			return false
		}
	}
	return true
}

func (m *member) isReady() bool {
	for index, c := range m.claims {
		if c != nil && c.state != claimReady && m.needsReservation(index) {
			return false
		}
	}
	return true
}

// getGroupLimit returns the size of the largest group that m joins. It shrinks after repeated aborts, so that the
// oldest batch eventually depends on no other. An earlier start would slow the recovery from an occasional abort.
func (m *member) getGroupLimit() int {
	const toleratedAbortCount = 4
	return max(maxGroupBatchCount>>(4*max(m.abortCount-toleratedAbortCount, 0)), 1)
}

// setFailure ends the attempt of m with err, which proves that it had no effect unless it is an unknown outcome.
func (m *member) setFailure(err error) {
	*m.response = pb.ExecuteBatchResponse{}
	switch coded := kv.ConvertError(err); coded.Code {
	case pb.Code_CODE_WRITE_CONFLICT, pb.Code_CODE_KEY_LOCKED, pb.Code_CODE_UNAVAILABLE, pb.Code_CODE_NOT_LEADER,
		pb.Code_CODE_RANGE_MISMATCH, pb.Code_CODE_ROLLED_BACK, pb.Code_CODE_SNAPSHOT_TOO_OLD:
		isRefused := coded.Code == pb.Code_CODE_ROLLED_BACK && coded.Timestamp == m.request.BatchId ||
			coded.Code == pb.Code_CODE_SNAPSHOT_TOO_OLD && coded.Timestamp > m.request.BatchId
		if isRefused {
			m.response.Failure = kv.NewError(pb.Code_CODE_UNAVAILABLE, "batch_id=%d is refused: %v", m.request.BatchId, err)
		} else {
			m.retryCause = err
			m.hasLostToOthers = m.hasLostToOthers || coded.Code == pb.Code_CODE_WRITE_CONFLICT ||
				coded.Code == pb.Code_CODE_KEY_LOCKED
		}
	default:
		m.response.Failure = coded
	}
}

// isOverlapping reports whether batches of other homes have competed for so many claims of m that, with its home key, they reach
// batch.MinOverlapKeyCount.
func (m *member) isOverlapping() bool {
	keyCount := 1
	for _, c := range m.claims {
		if c != nil && c.competingPriority != 0 {
			keyCount++
		}
	}
	return keyCount >= batch.MinOverlapKeyCount
}

// findCompetingOverlapHome returns the lowest overlap home that has competed for a claim of m, or nil.
func (m *member) findCompetingOverlapHome() (lowestKey []byte) {
	for _, c := range m.claims {
		if c != nil && reservation.IsLowerHome(c.competingOverlapHomeKey, lowestKey) {
			lowestKey = c.competingOverlapHomeKey
		}
	}
	return lowestKey
}

// setRanks teaches the client the ranks of m's keys, if any of them is hot or the client believes so.
func (m *member) setRanks(homeRank uint32) {
	hasRank := homeRank > 0 || m.request.HomeRank > 0
	for _, c := range m.claims {
		hasRank = hasRank || c != nil && c.rank > 0
	}
	if !hasRank {
		return
	}
	m.response.Ranks, m.response.IsOverlapping = make([]uint32, len(m.KeyIndexes)), m.isOverlapping()
	m.response.CompetingOverlapHomeKey = m.findCompetingOverlapHome()
	m.response.HasManyCompetitors = slices.ContainsFunc(m.claims, func(c *claim) bool { return c != nil && c.hasManyCompetitors })
	for i, keyIndex := range m.KeyIndexes {
		if c := m.claims[keyIndex]; c == nil {
			m.response.Ranks[i] = 1 + homeRank
		} else if c.hasRank {
			m.response.Ranks[i] = 1 + c.rank
		}
	}
}
