package kv

import (
	"cmp"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

// CompareEntries orders the ends of two Raft logs as an election does. Either may be nil.
func CompareEntries(a, b *pb.EntryId) int {
	return cmp.Or(cmp.Compare(a.GetTerm(), b.GetTerm()), cmp.Compare(a.GetIndex(), b.GetIndex()))
}

// MaxMetaSummarySize bounds the encoded pb.MetaSummary, which a witness saves in a file of constant size.
const MaxMetaSummarySize = 512
