package kv

import (
	"cmp"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

const defaultOutcomeRetentionMs = 24 * 60 * 60 * 1000

// GetOutcomeRetentionMs returns settings.OutcomeRetentionMs, or the default if that is 0, as in a cluster of an earlier release.
func GetOutcomeRetentionMs(settings *pb.ClusterSettings) uint64 {
	return cmp.Or(settings.GetOutcomeRetentionMs(), defaultOutcomeRetentionMs)
}
