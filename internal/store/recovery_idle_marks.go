package store

import (
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/multiraft"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Only a timestamp in its log proves that a surviving replica has missed no earlier commit. One range without writes would therefore
// hold the complete_ts of a recovery below the safe point. Its leader replicates an idle mark instead: a timestamp, which counts as a
// commit for that proof and for nothing else. See journal/recovery-check.md.

const (
	idleMarkInterval = 2 * time.Minute
	// minIdleDuration is the age of its last commit at which a range needs a mark.
	minIdleDuration = idleMarkInterval / 4
)

// markIdleRanges replicates a mark in each led range without a recent commit. The next call makes up for a failure.
func (s *store) markIdleRanges() {
	if !s.features.IsActive(version.MajorityRecovery) || s.isDiskFull.Load() {
		return
	}
	markTS, err := s.meta.GetTimestamp(s.getCallContext())
	if err != nil {
		return
	}
	idleTS := kv.NewTimestamp(kv.GetTime(markTS).Add(-minIdleDuration))
	var ranges errgroup.Group
	ranges.SetLimit(maxParallelRanges)
	for view := range s.replicas.listViews() {
		if view.isReady() && view.columns.GetHighestCommitTS() < idleTS && view.group.GetDiskState() == multiraft.DiskAvailable {
			ranges.Go(func() error {
				view.columns.RecordIdleMark(markTS)
				return view.proposeMessage(commandIdleMark, &pb.IdleMarkCommand{Timestamp: markTS})
			})
		}
	}
	if err := ranges.Wait(); err != nil {
		s.logger.Debug("some idle ranges have no mark", "timestamp", markTS, "error", err)
	}
}

func (r *replica) applyIdleMark(command *pb.IdleMarkCommand) error {
	r.idleMarkTS = max(r.idleMarkTS, command.Timestamp)
	return nil
}
