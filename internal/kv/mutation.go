package kv

import (
	"slices"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

// HasOnlyDeletes reports whether a range with full disks admits mutations.
func HasOnlyDeletes(mutations []*pb.Mutation) bool {
	return !slices.ContainsFunc(mutations, func(mutation *pb.Mutation) bool {
		return mutation.Kind != pb.MutationKind_MUTATION_KIND_DELETE
	})
}
