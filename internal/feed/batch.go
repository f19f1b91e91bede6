package feed

import (
	"bytes"
	"slices"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	// targetBatchSize is the encoded size from which a batch ends with its current commit.
	targetBatchSize = 1 << 20
	// maxCommitSize bounds the changes of one commit. Only previous values, which no write limit counts, can exceed it.
	maxCommitSize = 1 << 30
	// MaxBatchSize bounds the encoded changes of a Batch.
	MaxBatchSize = targetBatchSize + maxCommitSize
)

func checkCommitSize(commitTS kv.Timestamp, size int64) error {
	if size <= maxCommitSize {
		return nil
	}
	return kv.NewError(pb.Code_CODE_TOO_LARGE, "the changes at commit_ts=%d exceed the limit of %d bytes (1 GiB): "+
		"watch without previous values, or watch a smaller span", commitTS, maxCommitSize)
}

// batchBuilder divides changes into batches of whole commits.
type batchBuilder struct {
	deliver       func(Batch) error
	expectedCount int // The initial capacity of a batch.
	changes       []kv.Change
	size          int64        // Of changes, when encoded.
	commitTS      kv.Timestamp // Of the last change.
}

// addChange adds a change that is not older than the previous one. It retains encoded.
func (b *batchBuilder) addChange(encoded []byte) error {
	var change kv.Change
	if _, isValid := kv.CutChange(encoded, &change); !isValid {
		return errMalformedPage
	}
	if change.CommitTS != b.commitTS && b.size >= targetBatchSize {
		if err := b.flushBatch(b.commitTS); err != nil {
			return err
		}
	}
	if b.changes == nil {
		b.changes = make([]kv.Change, 0, b.expectedCount)
	}
	b.changes, b.size, b.commitTS = append(b.changes, change), b.size+int64(len(encoded)), change.CommitTS
	return checkCommitSize(b.commitTS, b.size-targetBatchSize)
}

// flushBatch delivers the changes so far, which are all that remain at or before resolvedTS.
func (b *batchBuilder) flushBatch(resolvedTS kv.Timestamp) error {
	changes := b.changes
	b.changes, b.size = nil, 0
	for remaining := changes; len(remaining) > 0; {
		count := 1
		for count < len(remaining) && remaining[count].CommitTS == remaining[0].CommitTS {
			count++
		}
		slices.SortFunc(remaining[:count], func(a, b kv.Change) int { return bytes.Compare(a.Key, b.Key) })
		remaining = remaining[count:]
	}
	return b.deliver(Batch{changes, resolvedTS})
}
