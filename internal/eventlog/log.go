// Package eventlog keeps the last day's events, charts and client load on each meta member.
//
// The history is a set of blocks, one for each minute and writer. A member writes only its own block of the current minute, and
// copies all others from its peers. It bypasses Raft, so it costs a commit nothing, and can be read while meta has no leader. See
// journal/events.md.
//
// Invariants:
//  1. Only one Log changes a block, and it raises the version each time. Copies therefore converge in any order.
//  2. A Log holds at most MaxSize bytes of blocks, and none that is older than Retention. It drops the oldest first.
//  3. No method performs I/O while it holds the mutex, so a hung disk or peer delays no report and no query.
package eventlog

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/perkv/perkv/internal/event"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// Retention is the age up to which a Log keeps blocks.
	Retention = 24 * time.Hour
	// MaxSize bounds the encoded blocks of a Log.
	MaxSize = 16 << 20
	// maxClockLead is the time by which a block may be ahead of the local clock.
	maxClockLead = time.Hour

	maxBlockEventCount = 48
	maxPullSize        = 1 << 20
)

type blockKey struct {
	minute   int64
	writerID uint64
}

// storedBlock is immutable.
type storedBlock struct {
	blockKey
	version      uint64
	changeNumber uint64 // The value of Log.changeNumber when the block was stored.
	encoded      []byte
}

func compareAge(a, b storedBlock) int {
	return cmp.Or(cmp.Compare(a.minute, b.minute), cmp.Compare(a.writerID, b.writerID))
}

func getMinute(t time.Time) int64 { return t.Unix() / 60 }

// Log is safe for concurrent use.
type Log struct {
	writerID uint64

	mutex        sync.Mutex
	blocks       map[blockKey]storedBlock
	size         int // Of the encoded blocks.
	changeNumber uint64
	open         *pb.HistoryBlock // The block that this Log writes. Never nil.
	isOpenDirty  bool             // open differs from its copy in blocks.
	dirtyFiles   [fileCount]bool
	hasNewEvents bool // A dirty file lacks an event.
}

// NewLog returns an empty Log.
func NewLog() *Log {
	return &Log{writerID: rand.Uint64(), blocks: map[blockKey]storedBlock{}, open: &pb.HistoryBlock{}}
}

// updateOpenBlock calls update, under the mutex, with the block of the current minute.
func (l *Log) updateOpenBlock(update func(*pb.HistoryBlock)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if minute := getMinute(time.Now()); minute != l.open.Minute {
		l.storeOpenBlock()
		l.open = &pb.HistoryBlock{Minute: minute, WriterId: l.writerID}
		if earlier, exists := l.blocks[blockKey{minute, l.writerID}]; exists { // The clock has been set back.
			_ = l.open.UnmarshalVT(earlier.encoded) // This Log has encoded it.
		}
	}
	update(l.open)
	l.isOpenDirty = true
}

// storeOpenBlock requires the mutex.
func (l *Log) storeOpenBlock() {
	if l.isOpenDirty {
		l.isOpenDirty, l.open.Version = false, l.changeNumber+1
		encoded, _ := l.open.MarshalVT() // It fails only for a message of another type.
		l.storeBlock(l.open, encoded, false)
	}
}

// storeBlock keeps encoded, which is block, unless the Log has a later version. isSaved means that it comes from a file.
// It requires the mutex.
func (l *Log) storeBlock(block *pb.HistoryBlock, encoded []byte, isSaved bool) {
	key := blockKey{block.Minute, block.WriterId}
	previous := l.blocks[key]
	if block.Version <= previous.version || !isRetained(key.minute, time.Now()) {
		return
	}
	l.changeNumber++
	l.blocks[key] = storedBlock{key, block.Version, l.changeNumber, encoded}
	l.size += len(encoded) - len(previous.encoded)
	if !isSaved {
		l.dirtyFiles[getFileIndex(key.minute)] = true
		l.hasNewEvents = l.hasNewEvents || len(block.Events) > 0
	}
	for l.size > MaxSize {
		oldest := slices.MinFunc(slices.Collect(maps.Values(l.blocks)), compareAge)
		l.deleteBlock(oldest)
		l.dirtyFiles[getFileIndex(oldest.minute)] = true
	}
	if previous.version == 0 {
		l.deleteExpiredBlocks()
	}
}

func isRetained(minute int64, now time.Time) bool {
	return minute >= getMinute(now.Add(-Retention)) && minute <= getMinute(now.Add(maxClockLead))
}

func (l *Log) deleteExpiredBlocks() {
	now := time.Now()
	for _, block := range l.blocks {
		if !isRetained(block.minute, now) {
			l.deleteBlock(block)
		}
	}
}

func (l *Log) deleteBlock(block storedBlock) {
	l.size -= len(block.encoded)
	delete(l.blocks, block.blockKey)
}

// listBlocks returns the blocks for which isSelected is true, with the latest changes of the open block.
func (l *Log) listBlocks(isSelected func(storedBlock) bool) (selected []storedBlock) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.storeOpenBlock()
	for _, block := range l.blocks {
		if isSelected(block) {
			selected = append(selected, block)
		}
	}
	return selected
}

// AddEvents takes ownership of events, which come from a node or have passed CleanReport.
func (l *Log) AddEvents(events []*pb.Event) {
	if len(events) == 0 {
		return
	}
	l.updateOpenBlock(func(block *pb.HistoryBlock) {
		for _, added := range events {
			block.Events = event.AddEvent(block.Events, added, maxBlockEventCount)
		}
	})
}

// AddSample takes ownership of sample.
func (l *Log) AddSample(sample *pb.HistorySample) {
	l.updateOpenBlock(func(block *pb.HistoryBlock) { block.Samples = append(block.Samples, sample) })
}

// AddLoad counts load, which has passed CleanReport.
func (l *Log) AddLoad(load *pb.ClientLoad) {
	l.updateOpenBlock(func(block *pb.HistoryBlock) { block.Clients = addClientLoad(block.Clients, load) })
}

// ServePull fills response with the first blocks that the caller lacks.
func (l *Log) ServePull(request *pb.PullHistoryRequest, response *pb.HistoryBlocks) {
	next := &pb.PullHistoryRequest{WriterId: l.writerID}
	if request.WriterId == l.writerID {
		next.ChangeNumber = request.ChangeNumber
	}
	changed := l.listBlocks(func(block storedBlock) bool { return block.changeNumber > next.ChangeNumber })
	slices.SortFunc(changed, func(a, b storedBlock) int { return cmp.Compare(a.changeNumber, b.changeNumber) })
	size := 0
	for _, block := range changed {
		if size >= maxPullSize {
			break
		}
		response.Blocks, next.ChangeNumber, size = append(response.Blocks, block.encoded), block.changeNumber, size+len(block.encoded)
	}
	response.NextRequest = next
}

// MergeBlocks stores copies of the blocks of a peer. It skips those that it cannot decode.
func (l *Log) MergeBlocks(blocks [][]byte) { l.mergeBlocks(blocks, false) }

func (l *Log) mergeBlocks(blocks [][]byte, isSaved bool) {
	for _, encoded := range blocks {
		if block := new(pb.HistoryBlock); block.UnmarshalVT(encoded) == nil {
			l.mutex.Lock()
			l.storeBlock(block, slices.Clone(encoded), isSaved)
			l.mutex.Unlock()
		}
	}
}
