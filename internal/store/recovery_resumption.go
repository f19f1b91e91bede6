package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/perkv/perkv/internal/datadir"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const resumptionFile = "resumption"

// errResumed means that the store keeps its id although its disk is old, and must open its log again.
var errResumed = errors.New("a range needs this store, which keeps its id and fetches the entries that its disk lacks")

// resumeOldDisk follows a start that ended with cause, a multiraft.ErrRolledBack. It returns cause unless the store can keep
// its id.
func (s *store) resumeOldDisk(ctx context.Context, cause error) error {
	s.metaPositions.isRegistered.Store(false) // The store's record of meta is as old as its log.
	s.logger.Error("the disk is old: asking the other stores whether a range needs this one", "cause", cause)
	record := s.host.ProveResumption(ctx)
	if record == nil {
		return cause
	}
	content, err := record.MarshalVT()
	if err == nil {
		err = s.directory.WriteFile(resumptionFile, content)
	}
	if err != nil {
		return err
	}
	return fmt.Errorf("%w: %v", errResumed, cause)
}

// loadResumption returns nil if the id has never resumed. Without its record, a resumed disk is found old again.
func (s *store) loadResumption() (*pb.ResumptionRecord, error) {
	content, err := s.directory.ReadFile(resumptionFile)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, datadir.ErrCorrupt) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	record := new(pb.ResumptionRecord)
	return record, record.UnmarshalVT(content)
}
