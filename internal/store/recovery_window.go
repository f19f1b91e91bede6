package store

import (
	"cmp"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/multiraft"
	"github.com/perkv/perkv/internal/mvcc"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// measureBounds returns the complete_ts and the last_commit_ts of a replica that has applied only committed entries.
func measureBounds(columns *mvcc.Range, idleMarkTS kv.Timestamp) (completeTS, lastCommitTS kv.Timestamp, err error) {
	completeTS, err = columns.GetCompleteTS(idleMarkTS)
	return completeTS, max(columns.GetHighestCommitTS(), idleMarkTS), err
}

// windowMeter passes the log of a retired replica to that replica, and derives its recovery window. The entries above commit may have been
// acknowledged, or may have been replaced in a later term, so they count for neither bound. It implements multiraft.EntryApplier.
type windowMeter struct {
	*replica
	commit uint64
	window *pb.RecoveryWindow // Nil while every applied entry is committed.
}

func (m *windowMeter) measureCommittedState() (err error) {
	if m.window == nil {
		m.window = &pb.RecoveryWindow{}
		m.window.CompleteTs, m.window.LastCommitTs, err = measureBounds(m.columns, m.idleMarkTS)
	}
	return err
}

func (m *windowMeter) ApplyCommands(index, term uint64, commands []multiraft.Command) error {
	if index > m.commit {
		if err := m.recordUnconfirmedCommands(commands); err != nil {
			return err
		}
	}
	return m.replica.ApplyCommands(index, term, commands)
}

func (m *windowMeter) recordUnconfirmedCommands(commands []multiraft.Command) (err error) {
	if err := m.measureCommittedState(); err != nil {
		return err
	}
	for _, command := range commands {
		var commitTS kv.Timestamp
		switch kind, _, payload, _ := decodeCommand(command.Data); kind {
		case commandEffects:
			if commitTS, err = mvcc.GetLowestCommitTS(payload); err != nil {
				return err
			}
		case commandIngest: // A bulk load fetches its timestamp after every earlier commit of the range.
			commitTS = m.window.CompleteTs + 1
		}
		if commitTS != 0 {
			m.window.UnconfirmedTs = min(cmp.Or(m.window.UnconfirmedTs, commitTS), commitTS)
		}
	}
	return nil
}

// updateWindows follows the replay. It completes the first window of each of parts, whose bounds from the plan hold too.
func (m *windowMeter) updateWindows(parts []*pb.RangeState) error {
	if err := m.measureCommittedState(); err != nil {
		return err
	}
	for _, part := range parts {
		for _, window := range part.Range.RecoveryWindows[:min(1, len(part.Range.RecoveryWindows))] {
			window.CompleteTs, window.LastCommitTs = max(window.CompleteTs, m.window.CompleteTs), max(window.LastCommitTs, m.window.LastCommitTs)
			window.UnconfirmedTs = m.window.UnconfirmedTs
		}
	}
	return nil
}
