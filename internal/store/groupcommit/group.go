package groupcommit

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/perkv/perkv/internal/batch"
	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// A key that alternates with a hotter one commits a group every few hundred milliseconds on a slow network.
	maxGroupBatchCount = 4096
	maxGroupKeyCount   = 16384
	// minPrewriteTimeout plus a few lock times bounds the delay that an unreachable range causes at a contended home.
	minPrewriteTimeout = 200 * time.Millisecond
	// maxPrewriteExtension bounds the addition to that timeout at a home whose groups are slow.
	maxPrewriteExtension = 500 * time.Millisecond
)

var errQueueDelay = errors.New("earlier batches have occupied the home key")

// cell is one key of a group.
type cell struct {
	mutation  pb.Mutation
	claim     *claim          // Nil for the home key, and for a key that only sequenced inserts use.
	read      *pb.ReservedKey // Nil if the key is not reserved.
	value     batch.Value     // After the members that have been evaluated.
	isUsed    bool            // By a member that succeeded or, after a failure of the group, that retries.
	isWritten bool
}

// group is the batches that one transaction commits.
type group struct {
	*home
	members     []*member
	cells       []cell // The home key is first.
	startTime   time.Time
	isContended bool
	transaction coordinator.Transaction
	rows        groupRows
}

// runGroup commits the members that are ready. The caller is the goroutine of leader, which was ready when it was
// appointed. Members may yield claims during the wait for the home key, so the group can lack leader, or be empty.
func (h *home) runGroup(leader *member) {
	if batch.IsOverlapHomeKey(h.key) {
		h.waitForOtherMembers()
	}
	read, err := h.reserveHomeKey(leader)
	g := h.collectGroup()
	if err == nil {
		g.cells[0].setRead(read)
	}
	if err == nil && len(g.members) > 0 {
		g.evaluateMembers()
		err = g.commitMembers(h.Host.GetCallContext())
	}
	if err != nil {
		g.failMembers(g.recordRowConflict(err))
	}
	h.recentLatency.Store(max(int64(time.Since(leader.arrivalTime)), h.recentLatency.Load()*7/8))
	h.recentCommitDuration.Store(max(int64(time.Since(g.startTime)), h.recentCommitDuration.Load()*7/8))
	g.finishGroup(err)
	if err == nil { // A failed commit may still read its transaction.
		h.spares.releaseGroup(g)
	}
}

// waitForOtherMembers lets the replies in flight arrive before a group starts. The first member to become ready would otherwise
// consume claims of all others, and commit alone.
func (h *home) waitForOtherMembers() {
	h.shard.mutex.Lock()
	hasUnreadyMember := slices.ContainsFunc(h.members, func(m *member) bool { return !m.isReady() })
	h.shard.mutex.Unlock()
	if hasUnreadyMember {
		time.Sleep(h.Host.GetExpectedLockTime() / 2)
	}
}

// reserveHomeKey waits for the home key until leader expires. A failure makes every ready member reserve its keys again.
func (h *home) reserveHomeKey(leader *member) (*pb.ReservedKey, error) {
	for {
		priority, _ := h.getRequestedPriority(h.key)
		exchange := h.newExchange(priority, false)
		exchange.request.Keys = append(exchange.request.Keys, h.key)
		err := h.Host.ReserveKeys(h.Host.GetCallContext(), &exchange.request, &exchange.response)
		var read *pb.ReservedKey
		if err = checkReservation(&exchange.response, 1, err); err == nil {
			read = exchange.response.Keys[0]
		}
		h.spares.releaseExchange(exchange)
		if !errors.Is(err, errKeyBusy) || leader.isExpired(time.Now()) {
			return read, err
		}
	}
}

func (c *cell) setRead(read *pb.ReservedKey) {
	c.read, c.value = read, batch.Value{Bytes: read.Value, Found: read.Found}
}

// collectGroup takes the ready members, in order, up to the limits.
func (h *home) collectGroup() *group {
	g := h.spares.groups.Get()
	g.home, g.startTime = h, time.Now()
	h.shard.mutex.Lock()
	defer h.shard.mutex.Unlock()
	h.homeClaim.state = claimInGroup
	g.isContended = len(h.members) > 1 || h.Ranks.GetRank(h.hash) > 0 // A hot key can be idle for a moment.
	limit, size, keyCount, expiredCount := maxGroupBatchCount, 0, 1, 0
	for _, m := range h.members {
		if !h.mayJoinGroup(m) {
			if !m.isStarved(g.startTime) {
				continue
			}
			m.hasLostToOthers = true
		}
		if m.isExpired(g.startTime) {
			// It only leaves with the group, so it counts against no limit.
			m.isInGroup, g.members, keyCount, expiredCount = true, append(g.members, m), keyCount+len(m.Keys), expiredCount+1
			continue
		}
		limit, size = min(limit, m.getGroupLimit()), size+m.Size
		nextKeyCount := keyCount + len(m.Keys) + m.CountSequencedInserts()
		if count := len(g.members) - expiredCount; count > 0 && (count >= limit || size > batch.MaxSize || nextKeyCount > maxGroupKeyCount) {
			break
		}
		m.isInGroup, g.members, keyCount = true, append(g.members, m), nextKeyCount
	}
	g.cells = slices.Grow(g.cells, keyCount)[:1]
	g.cells[0].mutation.Key = h.key
	for _, m := range g.members {
		m.isBeingResolved = h.shard.resolutionCounts[m.request.BatchId] > 0
		for _, c := range m.claims {
			if c == nil || c.cellIndex != 0 {
				continue
			}
			c.cellIndex, g.cells = len(g.cells), g.cells[:len(g.cells)+1]
			added := &g.cells[c.cellIndex]
			added.claim, added.mutation.Key = c, c.key
			if c.state == claimReady {
				c.state = claimInGroup
				added.setRead(c.read)
			}
		}
	}
	h.protectBypassedMember()
	return g
}

func (g *group) getCell(m *member, keyIndex int) *cell {
	if c := m.claims[keyIndex]; c != nil {
		return &g.cells[c.cellIndex]
	}
	return &g.cells[0]
}

// evaluateMembers applies the members to the cells in order, and lists the ids of those that succeed.
func (g *group) evaluateMembers() {
	g.transaction.BatchIDs = make([]kv.Timestamp, 0, len(g.members))
	values := make([]batch.Value, 0, 8)
	for _, m := range g.members {
		if m.isExpired(g.startTime) {
			m.response.Failure = m.newTimeoutError(errQueueDelay)
			continue
		}
		if m.isBeingResolved || g.Host.IsBatchRolledBack(g.key, m.request.BatchId) {
			m.response.Failure = kv.NewError(pb.Code_CODE_UNAVAILABLE, "batch_id=%d is refused: a resolution preceded its group",
				m.request.BatchId)
			continue
		}
		values = values[:0]
		for index := range m.Keys {
			values = append(values, g.getCell(m, index).value)
		}
		if !g.evaluateMember(m, values) {
			continue
		}
		if m.spaceError != nil {
			m.setFailure(m.spaceError)
			continue
		}
		if size := measureValues(m.response.Values); size > batch.MaxSize {
			m.setFailure(kv.NewError(pb.Code_CODE_TOO_LARGE, "results have %d bytes: the limit of one reply is %d bytes",
				size, batch.MaxSize))
			continue
		}
		for index, value := range values[:m.namedKeyCount] { // A row of an earlier attempt is used only if m has derived it again.
			c := g.getCell(m, index)
			c.value, c.isUsed, c.isWritten = value, true, c.isWritten || m.Keys[index].IsWritten
		}
		g.writeRows(m)
		m.response.Sequence = uint32(len(g.transaction.BatchIDs))
		g.transaction.BatchIDs = append(g.transaction.BatchIDs, m.request.BatchId)
		g.transaction.AttemptCount = max(g.transaction.AttemptCount, m.abortCount)
	}
}

func measureValues(values [][]byte) (size int) {
	for _, value := range values {
		size += len(value)
	}
	return size
}

// commitMembers commits the members that succeeded, and gives the others the timestamp of their failure.
func (g *group) commitMembers(ctx context.Context) (err error) {
	var ts kv.Timestamp
	if len(g.transaction.BatchIDs) > 0 {
		ts, err = g.commitTransaction(ctx)
	} else {
		// The home key is still reserved, so the next group does not invalidate the failures.
		ts, err = g.Meta.GetTimestamp(ctx)
	}
	if err != nil {
		return err
	}
	for _, m := range g.members {
		if m.response.Failure == nil {
			m.response.CommitTs = ts
		} else if failed := m.response.FailedOperation; failed != nil {
			m.failureTS = ts
			for index, key := range m.Keys[:m.CountKeysThrough(int(failed.Index))] {
				if c := g.getCell(m, index); key.IsRead && !c.isUsed { // Prewrite has validated the used cells.
					m.unvalidated = append(m.unvalidated, keyValue{key.Key, c.value})
				}
			}
			g.listUnvalidatedRows(m)
		}
	}
	return nil
}

func (g *group) commitTransaction(ctx context.Context) (commitTS kv.Timestamp, err error) {
	transaction := &g.transaction
	transaction.ReservationOwner = g.owner
	homeCell := &g.cells[0]
	homeCell.isUsed = true // The primary is the anchor of every member, also if no operation uses it.
	var newestTS kv.Timestamp
	if !homeCell.isWritten {
		newestTS = g.shard.lockRecordTS.Load()
	}
	for index := range g.cells {
		c := &g.cells[index]
		if !c.isUsed {
			continue
		}
		if c.mutation.Kind = batch.GetMutationKind(c.isWritten, c.value); c.isWritten {
			c.mutation.Value = c.value.Bytes
		}
		if c.read != nil {
			c.mutation.HasReadTs, c.mutation.ReadTs, newestTS = true, c.read.ReadTs, max(newestTS, c.read.CommitTs)
			if transaction.AttemptCount > 0 { // The conflict may have been a lock record, which CommitTs omits.
				newestTS = max(newestTS, c.read.ReadTs)
			}
		}
		transaction.Mutations = append(transaction.Mutations, &c.mutation)
	}
	if g.isContended {
		timeout := g.getBasePrewriteTimeout()
		extension := min(2*time.Duration(g.recentLatency.Load()), maxPrewriteExtension)
		transaction.PrewriteTimeout = max(timeout+extension, timeout<<min(transaction.AttemptCount, 3))
	}
	if transaction.StartTS, err = g.Meta.GetPrefetchedTimestamp(ctx, newestTS); err != nil {
		return 0, err
	}
	if commitTS, err = g.coordinator.Commit(ctx, transaction); err == nil {
		g.Host.RecordGroup(g.key, len(transaction.BatchIDs))
		if !homeCell.isWritten {
			g.shard.lockRecordTS.Store(commitTS)
		}
	}
	return commitTS, err
}

func (e *Executor) getBasePrewriteTimeout() time.Duration {
	return minPrewriteTimeout + 4*e.Host.GetExpectedLockTime()
}

// listUnneededKeys returns the reserved keys that no commit has consumed and that no member retries with. A retry on
// another store has another owner, and would wait for the TTL of these reservations.
func (g *group) listUnneededKeys(err error) (keys [][]byte) {
	if err != nil {
		for index := range g.cells {
			g.cells[index].isUsed = false
		}
		isLeader, now := g.Host.IsLeader(g.key), time.Now()
		for _, m := range g.members {
			if isLeader && m.retryCause != nil && !m.isExpired(now) {
				g.cells[0].isUsed = true
				for index := range m.Keys {
					g.getCell(m, index).isUsed = true
				}
			}
		}
	}
	for index := range g.cells {
		if c := &g.cells[index]; c.read != nil && !c.isUsed {
			keys = append(keys, c.mutation.Key)
		}
	}
	return keys
}

// finishGroup answers the members and starts the next group. err is the failure of the whole group, or nil.
func (g *group) finishGroup(err error) {
	g.releaseKeys(g.listUnneededKeys(err)) // This precedes the next requests for the keys, which have the same owner.

	d := departure{members: g.members[:0]}
	homeRank := g.Ranks.GetRank(g.hash)
	g.shard.mutex.Lock()
	for _, m := range g.members {
		g.detachMember(m, homeRank, &d)
		if err != nil && g.transaction.StartTS != 0 {
			m.abortCount++
		}
	}
	if err != nil {
		if time.Since(g.startTime) >= minPrewriteTimeout {
			g.shard.failureTime = time.Now()
		}
		g.detachUncheckedMembers(err, homeRank, &d)
	}
	var renewals []renewal
	var bulkClaims []*claim
	for index := 1; index < len(g.cells) && g.cells[index].claim != nil; index++ { // The cells of rows come last.
		c := g.cells[index].claim
		switch c.cellIndex = 0; {
		case c.state != claimInGroup:
		case c.readerCount > 0 && batch.IsSharedHomeKey(g.key) && g.Host.IsLeader(c.key):
			c.state, c.priority = claimFetching, g.getOldestPriority(c)
			renewals = append(renewals, renewal{c, c.priority})
		case c.readerCount > 0 && g.hasOnlyBulkMembers(c):
			bulkClaims = append(bulkClaims, c)
		case c.readerCount > 0:
			g.refetchClaim(c)
		default:
			c.state = claimUnread
			g.dropUnusedClaim(c, &d)
		}
	}
	g.refetchInBulk(bulkClaims)
	if len(renewals) > 0 {
		g.advanceAndUnlock(&d) // No group starts while leader is set.
		for _, r := range renewals {
			g.renewClaim(r)
		}
		d = departure{}
		g.shard.mutex.Lock()
	}
	if g.groupFinished != nil {
		close(g.groupFinished)
	}
	g.leader, g.groupFinished = nil, nil
	g.advanceAndUnlock(&d)
}
