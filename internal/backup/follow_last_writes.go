package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc64"
	"slices"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/routing"
)

// Meta has no evidence of a loss if only the stores return to an image, or if a recovery has replaced it too. Such a return loses the
// newest commits first, so the uploader reads the keys of the newest logged changes before it accepts later ones.

const (
	maxLastWriteCount = 8
	maxLastWriteSize  = 64 << 10 // No further write is added once the values have this many bytes.
	// maxUnrecordedObjectCount bounds the log objects that a resuming uploader reads because they follow the end record.
	maxUnrecordedObjectCount = 8
)

// lastWrite describes the newest logged change of Key.
type lastWrite struct {
	Key       []byte `json:"key"`
	IsDeleted bool   `json:"is_deleted,omitempty"`
	Size      int    `json:"size"`
	Checksum  uint64 `json:"checksum,string"`
}

// newLastWrite takes a nil value for a deletion.
func newLastWrite(key, value []byte) lastWrite {
	return lastWrite{bytes.Clone(key), value == nil, len(value), crc64.Checksum(value, crc64.MakeTable(crc64.ECMA))}
}

// lastWrites has the newest changes of distinct keys up to one position of the log, the newest first. It is immutable.
type lastWrites []lastWrite

// addChanges returns the writes at the position after changes, which are in commit order.
func (w lastWrites) addChanges(changes []kv.Change) (updated lastWrites) {
	size := 0
	isFull := func() bool { return len(updated) == maxLastWriteCount || size >= maxLastWriteSize }
	for index := len(changes) - 1; index >= 0 && !isFull(); index-- {
		if change := &changes[index]; !updated.hasKey(change.Key) {
			updated, size = append(updated, newLastWrite(change.Key, change.Value)), size+len(change.Value)
		}
	}
	for _, write := range w { // Unless updated is full, it has every key of changes.
		if !isFull() && !updated.hasKey(write.Key) {
			updated, size = append(updated, write), size+write.Size
		}
	}
	return updated
}

func (w lastWrites) hasKey(key []byte) bool {
	return slices.ContainsFunc(w, func(write lastWrite) bool { return bytes.Equal(write.Key, key) })
}

// checkLastWrites returns errHistoryChanged unless the snapshot at their position, readTS, shows writes.
func (u *uploader) checkLastWrites(ctx context.Context, writes lastWrites, readTS kv.Timestamp) error {
	if len(writes) == 0 {
		return nil
	}
	keys, values := make([][]byte, len(writes)), map[string][]byte{}
	for index, write := range writes {
		keys[index] = write.Key
	}
	for backoff := routing.NewBackoff(); ; {
		err := u.session.Coordinator.GetValues(ctx, readTS, keys, func(key, value []byte) { values[string(key)] = value })
		if err == nil {
			break
		} else if !routing.IsTransient(err) { // An overload must not end the feed.
			return err
		} else if backoff.Wait(ctx) != nil {
			return retry.NewError(ctx, "read the newest keys of the log", err)
		}
	}
	for _, write := range writes {
		if current := newLastWrite(write.Key, values[string(write.Key)]); current.IsDeleted != write.IsDeleted || current.Checksum != write.Checksum {
			return fmt.Errorf("%w: at %s, it differs from the log in a recently written key", errHistoryChanged, FormatTimestamp(readTS))
		}
	}
	return nil
}

// loadLastWrites returns the writes at cursorTS, which record may not have reached. It returns nil if the log does not show them.
func (c *catalog) loadLastWrites(ctx context.Context, record endRecord, cursorTS kv.Timestamp) (lastWrites, error) {
	if record.EndTS == cursorTS || record.EndTS == 0 {
		return record.LastWrites, nil
	}
	chain, err := c.listChain(ctx, record.EndTS, cursorTS)
	if err != nil || chain.endTS != cursorTS || len(chain.entries) > maxUnrecordedObjectCount {
		return nil, err
	}
	writes := record.LastWrites
	for _, entry := range chain.entries {
		block, err := c.readLogBlock(ctx, entry)
		if errors.Is(err, ErrDamaged) { // The audit handles that.
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		writes = writes.addChanges(block.listChanges())
	}
	return writes, nil
}
