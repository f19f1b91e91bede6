package store

import (
	"fmt"
	"slices"
	"testing"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/multiraft"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// recordingApplier describes each command as kind@version.
type recordingApplier struct{ descriptions []string }

func (a *recordingApplier) ApplyCommands(_, _ uint64, commands []multiraft.Command) error {
	for _, command := range commands {
		kind, version, _, _ := decodeCommand(command.Data)
		a.descriptions = append(a.descriptions, fmt.Sprintf("%d@%d", kind, version))
	}
	return nil
}

func (a *recordingApplier) ApplyMembership(_, _ uint64, _ *pb.Membership) error {
	a.descriptions = append(a.descriptions, "membership")
	return nil
}

// The log's commit index covers only the first barrier. The log of range 3 proves that the second split is committed too.
func TestRetiredLogAppliesEveryWriteButOnlyCommittedSplits(t *testing.T) {
	membership := kv.NewMembership(1, 2, 3)
	newCommand := func(kind, version byte, split *pb.SplitCommand) []multiraft.Command {
		payload, _ := split.MarshalVT()
		return []multiraft.Command{{Data: append([]byte{kind, version}, payload...)}}
	}
	newSplit := func(key string, rangeID kv.RangeID) *pb.SplitCommand {
		return &pb.SplitCommand{Keys: [][]byte{[]byte(key)}, RangeIds: []kv.RangeID{rangeID}}
	}
	replayLog := func(applier multiraft.EntryApplier) {
		for offset, commands := range [][]multiraft.Command{
			newCommand(commandBarrier, 1, nil),
			nil, // The replica's own removal.
			newCommand(commandSplit, 1, newSplit("t", 2)), // It was evaluated before the barrier.
			newCommand(commandSplit, 2, newSplit("m", 3)),
			newCommand(commandSplit, 3, newSplit("f", 4)),
			newCommand(commandEffects, 3, nil), // It was evaluated before that split.
			newCommand(commandBarrier, 4, nil),
			newCommand(commandIngest, 5, nil),
		} {
			var err error
			if index := uint64(11 + offset); commands == nil {
				err = applier.ApplyMembership(index, 6, &pb.Membership{Voters: membership.Voters[1:], Version: 2})
			} else {
				err = applier.ApplyCommands(index, 6, commands)
			}
			if err != nil {
				t.Fatal(err)
			}
		}
	}
	log := &inspectedLog{state: &pb.RangeState{Range: &pb.RangeDescriptor{RangeId: 1, Version: 1, Membership: membership}}, commit: 11}
	replayLog(log)
	response := &pb.InspectStoreResponse{Store: &pb.NodeRecord{NodeId: 1}}
	(&replicaInspection{response: response, logs: map[kv.RangeID]*inspectedLog{1: log, 3: {}}}).listReplicas()
	if replicas := response.Replicas; len(replicas) != 2 || string(replicas[0].Range.EndKey) != "m" || replicas[0].LastEntry.Index != 18 ||
		replicas[1].Range.RangeId != 3 || replicas[1].ParentRangeId != 1 {
		t.Errorf("replicas=%v: expected only the split at m", replicas)
	}

	target := &recordingApplier{}
	replayLog(newRetiredApplier(target, log, 1))
	expected := []string{fmt.Sprint(commandBarrier, "@1"), fmt.Sprint(commandSplit, "@2"), fmt.Sprint(commandIngest, "@3")}
	if !slices.Equal(target.descriptions, expected) {
		t.Errorf("commands=%q: expected %q", target.descriptions, expected)
	}

	// The plan has expected the split at f, and so the retirement would delete the keys of range 4.
	planned := &pb.RebuiltRange{Range: &pb.RangeDescriptor{StartKey: []byte("f"), EndKey: []byte("m")}, SourceRangeId: 4}
	if _, err := selectParts(log, &pb.RebuildRangesRequest{Ranges: []*pb.RebuiltRange{planned}}, 0); !kv.HasCode(err, pb.Code_CODE_CONDITION_FAILED) {
		t.Errorf("error is %v: expected CODE_CONDITION_FAILED", err)
	}
}
