package meta

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/perkv/perkv/internal/datadir"
	"github.com/perkv/perkv/internal/fsutil"
	"github.com/perkv/perkv/internal/multiraft"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// Members that answer each other start without the stores. If all their disks are old, they write a second history, whose
// logs outgrow the stores' records. A member therefore keeps the position of each such start, and compares the records with
// those too, until the witnesses have found its log current.

const (
	unverifiedStartsFileName = "unverified-starts"
	maxUnverifiedStartCount  = 1024
)

// loadUnverifiedStarts sets unverifiedStarts, which is empty if the file is absent or damaged.
func (m *member) loadUnverifiedStarts() error {
	starts := &pb.LogPositions{}
	content, err := m.server.directory.ReadFile(unverifiedStartsFileName)
	if err == nil {
		err = starts.UnmarshalVT(content)
	} else if errors.Is(err, fs.ErrNotExist) || errors.Is(err, datadir.ErrCorrupt) {
		err = nil
	}
	m.diskCheck.unverifiedStarts.Store(starts)
	return err
}

func (m *member) listUnverifiedStarts() []*pb.LogPosition {
	return m.diskCheck.unverifiedStarts.Load().GetPositions()
}

// saveUnverifiedStarts changes only the list in memory if the disk is full, since the member must start there too.
func (m *member) saveUnverifiedStarts(positions []*pb.LogPosition) error {
	starts := &pb.LogPositions{Positions: positions}
	m.diskCheck.unverifiedStarts.Store(starts)
	content, err := starts.MarshalVT()
	if err == nil {
		err = m.server.directory.WriteFile(unverifiedStartsFileName, content)
	}
	if fsutil.IsOutOfSpace(err) {
		return nil
	}
	return err
}

// recordUnverifiedStart must precede the start of the host. Every start after an unverified one is unverified too.
func (m *member) recordUnverifiedStart() error {
	starts, position := m.listUnverifiedStarts(), m.host.GetPosition()
	if position.Incarnation == 0 || len(starts) >= maxUnverifiedStartCount || len(starts) == 0 && m.isConfirmedByWitnesses() {
		return nil
	}
	return m.saveUnverifiedStarts(append(slices.Clip(starts), position))
}

// clearVerifiedStarts asks the stores while a start is unverified.
func (m *member) clearVerifiedStarts() error {
	if len(m.listUnverifiedStarts()) == 0 {
		return nil
	}
	if m.askStores(); !m.isConfirmedByWitnesses() {
		return nil
	}
	current := m.getNewestState()
	for store := range current.ListStores() {
		// Its successor, which may run after a failed mount, has no record from before the start.
		if current.IsReplacedStore(store.NodeId) && !current.IsNodeLost(store.NodeId) {
			return nil
		}
	}
	return m.saveUnverifiedStarts(nil)
}

// checkUnverifiedStarts returns multiraft.ErrRolledBack if the log was behind recorded at one of those starts.
func (m *member) checkUnverifiedStarts(recorded *pb.LogPosition) error {
	for _, start := range m.listUnverifiedStarts() {
		if recorded.Incarnation <= start.Incarnation {
			return multiraft.ComparePositions(start, recorded)
		}
	}
	return nil
}
