package workload

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/client"
)

// transferFlags is what a run remembers about one transfer. With neither flagCommitted nor flagUnknown, it failed.
type transferFlags uint32

const (
	flagPayerEntrySeen transferFlags = 1 << iota // Shifted left by payeeSide, this is flagPayeeEntrySeen.
	flagPayeeEntrySeen
	flagCommitted
	flagUnknown

	flagBitCount = 4
	flagsPerWord = 32 / flagBitCount
)

// A transfer id is the complement of millisecond (42 bits), run id (12 bits) and index (10 bits), so newer transfers
// sort first. Each block of consecutive sequence numbers takes one millisecond, distinct within its run.
const (
	indexBitCount     = 10
	runIDBitCount     = 12
	transfersPerBlock = 1 << indexBitCount
)

type historyBlock struct {
	millisecond uint64
	flags       [transfersPerBlock / flagsPerWord]atomic.Uint32
}

// history records the outcome of every transfer of a run. It is safe for concurrent use.
type history struct {
	runID         uint32
	transferCount atomic.Uint64
	mutex         sync.Mutex // Serializes appends to blocks.
	blocks        atomic.Pointer[[]*historyBlock]
}

func newHistory(runID uint32) *history {
	h := &history{runID: runID}
	h.blocks.Store(new([]*historyBlock))
	return h
}

func (h *history) allocateSequence() uint64 { return h.transferCount.Add(1) - 1 }

func (h *history) getBlock(sequence uint64) *historyBlock {
	index := int(sequence / transfersPerBlock)
	if blocks := *h.blocks.Load(); index < len(blocks) {
		return blocks[index]
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	blocks := *h.blocks.Load()
	for len(blocks) <= index {
		block := &historyBlock{millisecond: uint64(time.Now().UnixMilli())}
		if len(blocks) > 0 {
			block.millisecond = max(block.millisecond, blocks[len(blocks)-1].millisecond+1)
		}
		blocks = append(blocks, block)
	}
	h.blocks.Store(&blocks)
	return blocks[index]
}

func (h *history) getTransferID(sequence uint64) uint64 {
	prefix := h.getBlock(sequence).millisecond<<runIDBitCount | uint64(h.runID)%(1<<runIDBitCount)
	return math.MaxUint64 - (prefix<<indexBitCount | sequence%transfersPerBlock)
}

func (h *history) locateFlags(sequence uint64) (word *atomic.Uint32, shift uint64) {
	return &h.getBlock(sequence).flags[sequence%transfersPerBlock/flagsPerWord], sequence % flagsPerWord * flagBitCount
}

func (h *history) setFlags(sequence uint64, flags transferFlags) {
	word, shift := h.locateFlags(sequence)
	word.Or(uint32(flags) << shift)
}

func (h *history) getFlags(sequence uint64) transferFlags {
	word, shift := h.locateFlags(sequence)
	return transferFlags(word.Load() >> shift % (1 << flagBitCount))
}

// acknowledgement is a transfer that its caller saw commit.
type acknowledgement struct {
	transfer transfer
	receipt  receipt
}

// recentTransfers holds the latest acknowledgements. It is safe for concurrent use.
type recentTransfers struct {
	highestCommitTS atomic.Int64
	count           atomic.Int64
	slots           [recentTransferCount]struct {
		mutex sync.Mutex
		value acknowledgement
	}
}

func (r *recentTransfers) addAcknowledgement(value acknowledgement) {
	raiseAtomic(&r.highestCommitTS, int64(value.receipt.commitTS))
	slot := &r.slots[(r.count.Add(1)-1)%recentTransferCount]
	slot.mutex.Lock()
	slot.value = value
	slot.mutex.Unlock()
}

func (r *recentTransfers) getHighestCommitTS() client.Timestamp {
	return client.Timestamp(r.highestCommitTS.Load())
}

func (r *recentTransfers) drawAcknowledgement(stream *randomStream) (value acknowledgement, isFound bool) {
	slot := &r.slots[stream.drawIndex(min(r.count.Load(), recentTransferCount))]
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	return slot.value, slot.value.receipt.commitTS != 0
}
