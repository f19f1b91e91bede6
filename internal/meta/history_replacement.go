package meta

import (
	"context"

	"github.com/perkv/perkv/internal/fsutil"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/state"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A member whose log may belong to a second history cannot resume with it: its entries could win the election, or have the terms and
// indexes of others. It takes the committed state of the member that has every acknowledged entry instead, with an empty log. Its
// disk is then one more old image of the first history, to which the proof of stale_disk.go applies.

// fetchCommittedState returns the whole state of which holder has sent a part, or nil if that member has failed or changed since.
func (s *Server) fetchCommittedState(ctx context.Context, holder probe) *pb.MetaState {
	response := &pb.InspectMemberResponse{}
	if s.callMember(ctx, holder.address, transport.MethodInspectMember, &pb.Empty{}, response, witnessTimeout) != nil {
		return nil
	}
	fetched := response.State
	if response.Member.GetNodeId() != holder.Member.GetNodeId() || !fetched.GetGenesis().EqualVT(holder.Genesis) ||
		fetched.AppliedIndex != holder.LoggedState.GetAppliedIndex() ||
		kv.CompareEntries(&pb.EntryId{Term: fetched.AppliedTerm, Index: fetched.AppliedIndex}, holder.LastEntry) > 0 {
		return nil
	}
	return fetched
}

// replaceHistory runs while the node has no member. From the deletion of the log until the last step, a start finds the disk corrupt,
// so no crash lets the member vote without its record of the resumption.
func (s *Server) replaceHistory(proof *resumption) error {
	logPath, fileSystem := s.directory.GetNodePath(logDirectoryName), s.directory.GetFS()
	for _, runStep := range []func() error{
		s.directory.MarkInitialized, // An earlier replacement may have ended before its member started.
		func() error { return fileSystem.RemoveAll(logPath) },
		func() error { return fsutil.SyncDirectory(fileSystem, fileSystem.PathDir(logPath)) },
		func() error { return writeStateFile(s.directory, state.State{MetaState: proof.replacement}) },
		func() error { return s.saveResumption(proof.record) },
		func() error { return s.directory.WriteFile(unverifiedStartsFileName, nil) },
		s.directory.MarkUninitialized,
	} {
		if err := runStep(); err != nil {
			return err
		}
	}
	return nil
}
