package client

import (
	"bytes"
	"slices"

	"github.com/tidwall/btree"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// maxUnindexedCount is the number of mutations up to which a linear search replaces the index.
const maxUnindexedCount = 16

// writeBuffer holds the uncommitted mutations of a transaction, one for each key. A mutation is immutable; a later
// write to its key replaces it.
type writeBuffer struct {
	mutations []*pb.Mutation          // The first is the primary: the key written first, unless selectPrimary ran.
	index     *btree.Map[string, int] // Key to index in mutations. Nil for a small buffer.
	size      int                     // Bytes of all keys and values.
}

// findMutation returns the mutation of key and its index, or nil and -1.
func (b *writeBuffer) findMutation(key []byte) (*pb.Mutation, int) {
	if b.index != nil {
		if index, ok := b.index.Get(string(key)); ok {
			return b.mutations[index], index
		}
		return nil, -1
	}
	for index, mutation := range b.mutations {
		if bytes.Equal(mutation.Key, key) {
			return mutation, index
		}
	}
	return nil, -1
}

// selectPrimary moves the mutation of key, if there is one, to the front.
func (b *writeBuffer) selectPrimary(key []byte) {
	if _, index := b.findMutation(key); index > 0 {
		b.mutations[0], b.mutations[index] = b.mutations[index], b.mutations[0]
		if b.index != nil {
			b.index.Set(string(key), 0)
			b.index.Set(string(b.mutations[index].Key), index)
		}
	}
}

// findWrite returns the put or delete that hides the snapshot's value of key, or nil.
func (b *writeBuffer) findWrite(key []byte) *pb.Mutation {
	if mutation, _ := b.findMutation(key); mutation != nil && mutation.Kind != pb.MutationKind_MUTATION_KIND_LOCK {
		return mutation
	}
	return nil
}

// storeMutation copies key and value into a mutation that replaces the one at index, or is new if index is -1.
// An error leaves the buffer unchanged.
func (b *writeBuffer) storeMutation(index int, kind pb.MutationKind, key, value []byte, requireAbsent bool) error {
	size := b.size + len(key) + len(value)
	if index >= 0 {
		size -= len(key) + len(b.mutations[index].Value)
	} else if len(b.mutations) == kv.MaxTransactionKeyCount {
		return newError(ErrTooLarge, "transaction would have %d keys: the limit is %d keys",
			len(b.mutations)+1, kv.MaxTransactionKeyCount)
	}
	if size > kv.MaxTransactionSize {
		return newError(ErrTooLarge, "transaction would have %d bytes: the limit is %d bytes (100 MiB)",
			size, kv.MaxTransactionSize)
	}
	b.size = size
	mutation := &pb.Mutation{Kind: kind, RequireAbsent: requireAbsent}
	mutation.Key, mutation.Value = cloneKeyValue(key, value)
	if index >= 0 {
		b.mutations[index] = mutation
		return nil
	}
	if b.mutations == nil {
		b.mutations = make([]*pb.Mutation, 0, 4)
	}
	b.mutations = append(b.mutations, mutation)
	if len(b.mutations) > maxUnindexedCount {
		if b.index == nil {
			b.index = &btree.Map[string, int]{}
		}
		for i := b.index.Len(); i < len(b.mutations); i++ {
			b.index.Set(string(b.mutations[i].Key), i)
		}
	}
	return nil
}

// listWrites returns the puts and deletes in [start, end) in scan order, and the number of deletes among them.
// With a limit, it stops after that many puts, because no later key can be in the result.
func (b *writeBuffer) listWrites(start, end []byte, options ScanOptions) (writes []*pb.Mutation, deleteCount int) {
	visit := func(mutation *pb.Mutation) bool {
		isBeforeStart, isAfterEnd := bytes.Compare(mutation.Key, start) < 0, !kv.IsBeforeEnd(mutation.Key, end)
		if isBeforeStart || isAfterEnd {
			return isAfterEnd == options.Reverse // Continue only while the span is still ahead.
		}
		switch mutation.Kind {
		case pb.MutationKind_MUTATION_KIND_DELETE:
			writes, deleteCount = append(writes, mutation), deleteCount+1
		case pb.MutationKind_MUTATION_KIND_PUT:
			writes = append(writes, mutation)
		}
		return options.Limit == 0 || len(writes)-deleteCount < options.Limit
	}
	visitIndex := func(_ string, index int) bool { return visit(b.mutations[index]) }
	switch {
	case b.index == nil:
		sorted := slices.Clone(b.mutations)
		slices.SortFunc(sorted, func(x, y *pb.Mutation) int { return compareInScanOrder(x.Key, y.Key, options.Reverse) })
		for _, mutation := range sorted {
			if !visit(mutation) {
				break
			}
		}
	case !options.Reverse:
		b.index.Ascend(string(start), visitIndex)
	case len(end) == 0:
		b.index.Reverse(visitIndex)
	default:
		b.index.Descend(string(end), visitIndex)
	}
	return writes, deleteCount
}

func compareInScanOrder(a, b []byte, isReverse bool) int {
	if isReverse {
		return bytes.Compare(b, a)
	}
	return bytes.Compare(a, b)
}
