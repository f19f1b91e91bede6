package mvcc

import (
	"bytes"
	"encoding/binary"
	"runtime"
	"time"

	"github.com/perkv/perkv/internal/syncutil"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// windowBatchSize bounds the Pebble batches of a window. Pebble publishes batches in order, so a leader's Apply may wait
// for one of them.
const windowBatchSize = 16 << 10

// effectWindow is a run of deferred effects, and the checkpoint that follows them, if any.
type effectWindow struct {
	data           []byte
	ingestion      []byte // For applyIngestion, after data. It aliases a log entry.
	checkpoint     *pb.RangeState
	checkpointDone chan struct{}
}

// windowIndex lists the key effects of a window by key, and for each key in log order.
type windowIndex struct {
	data    []byte
	headers []effectHeader
	// sortEntries alternates between the arrays of these two.
	entries, spareEntries []windowEntry
}

type windowEntry struct {
	abbreviation        uint64 // The 8 bytes of the key that follow the common prefix of all keys.
	headerIndex, offset uint32
}

var windowIndexPool syncutil.Pool[windowIndex]

func (x *windowIndex) getKey(entry windowEntry) []byte {
	d := decoder{data: x.data[entry.offset:]}
	return d.readBytes()
}

func (x *windowIndex) buildIndex(data []byte) error {
	x.data, x.headers, x.entries = data, x.headers[:0], x.entries[:0]
	var prefix []byte
	for d := (decoder{data: data}); len(d.data) > 0; {
		x.headers = append(x.headers, d.readEffectHeader())
		headerIndex, offset := len(x.headers)-1, len(data)-len(d.data)
		for effect := (keyEffect{}); d.readKeyEffect(&x.headers[headerIndex], &effect); offset = len(data) - len(d.data) {
			if len(x.entries) == 0 {
				prefix = effect.key
			}
			for !bytes.HasPrefix(effect.key, prefix) {
				prefix = prefix[:len(prefix)-1]
			}
			x.entries = append(x.entries, windowEntry{headerIndex: uint32(headerIndex), offset: uint32(offset)})
		}
		if err := d.getError("effect"); err != nil {
			return err
		}
	}
	for index, entry := range x.entries {
		var abbreviation [8]byte
		copy(abbreviation[:], x.getKey(entry)[len(prefix):])
		x.entries[index].abbreviation = binary.BigEndian.Uint64(abbreviation[:])
	}
	x.sortEntries()
	return nil
}

// applyWindow has the result of Apply, but visits one key after another. A lock that the window both writes and removes
// never enters the lock column, and Pebble finds the position of each record next to that of the previous one.
func (r *Range) applyWindow(window *effectWindow) error {
	r.releaseKeyFilter()
	x := windowIndexPool.Get()
	defer windowIndexPool.Put(x)
	if err := x.buildIndex(window.data); err != nil {
		return err
	}
	now, prewritten := time.Now(), new(Lock)
	for entries := x.entries; len(entries) > 0; {
		key := x.getKey(entries[0])
		stored := r.locks.findLockAsWriter(key)
		current := stored
		var prewriteHeader *effectHeader // Not nil if current is no longer derived from stored.
		for ; len(entries) > 0 && bytes.Equal(x.getKey(entries[0]), key); entries = entries[1:] {
			var effect keyEffect
			d := decoder{data: x.data[entries[0].offset:]}
			d.readKeyEffect(&x.headers[entries[0].headerIndex], &effect)
			if effect.header.operation == operationPrewrite && current == nil {
				effect.fillLock(prewritten, now)
				prewriteHeader = effect.header
			}
			var err error
			if current, err = r.applyKeyEffect(&effect, current, prewritten); err != nil {
				return err
			}
		}
		if current != nil && current != stored {
			current = current.clone()
			if current.copyBytes(); prewriteHeader != nil {
				current.PrimaryKey = prewriteHeader.retainPrimaryKey()
			}
		}
		r.replaceLock(stored, current)
		if batch := r.applier.batch; batch != nil && batch.Len() >= windowBatchSize {
			if err := r.publishWrites(); err != nil {
				return err
			}
			runtime.Gosched() // Requests that wait for this processor go first.
		}
	}
	return r.publishWrites()
}
