package kv

import (
	"cmp"
	"math"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

// RestoreMarkerKey has a value while a restore is unfinished, which includes the life of a standby. It is the primary key of each
// transaction of that restore.
const RestoreMarkerKey = "\x00perkv/unfinished-restore"

// IsRestoreMarker reports whether key is RestoreMarkerKey.
func IsRestoreMarker(key []byte) bool { return string(key) == RestoreMarkerKey }

// CompareRestoreStates orders a and b, which may be nil, as a range passes through them.
func CompareRestoreStates(a, b *pb.RestoreState) int {
	return cmp.Or(cmp.Compare(a.GetRestoreTs(), b.GetRestoreTs()), cmp.Compare(a.GetPhase(), b.GetPhase()))
}

// NewReplacedState returns the final state, which a promotion gives to every range of its source.
func NewReplacedState() *pb.RestoreState {
	return &pb.RestoreState{RestoreTs: math.MaxUint64, Phase: pb.RestorePhase_RESTORE_PHASE_REPLACED}
}

// BackupHoldPrefix precedes the id of a continuous backup in the name of its hold.
const BackupHoldPrefix = "backup/"
