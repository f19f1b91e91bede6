package store

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/datadir"
	"github.com/perkv/perkv/internal/fsutil"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	metaPositionsFile         = "meta-positions"
	metaPositionsSaveInterval = time.Second
)

// metaPositions holds the highest log position that the store has seen of each meta member. The store sends them back
// to meta, so that a member with an old disk is detected even if the other members have restarted too.
type metaPositions struct {
	directory *datadir.Directory
	current   atomic.Pointer[pb.LogPositions]
	saved     *pb.LogPositions
}

// loadMetaPositions starts without positions if the file is absent or damaged: other nodes hold copies.
func loadMetaPositions(directory *datadir.Directory) (*metaPositions, error) {
	m := &metaPositions{directory: directory, saved: new(pb.LogPositions)}
	m.current.Store(m.saved)
	if directory.GetIdentity().NodeID == 0 {
		return m, nil
	}
	content, err := directory.ReadFile(metaPositionsFile)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, datadir.ErrCorrupt) {
		return m, nil
	} else if err != nil {
		return nil, err
	}
	return m, m.saved.UnmarshalVT(content)
}

func (m *metaPositions) listPositions() []*pb.LogPosition { return m.current.Load().Positions }

func (m *metaPositions) servePositions(_ context.Context, _ *pb.Empty, response *pb.LogPositions) error {
	response.Positions = m.listPositions()
	return nil
}

// mergePositions keeps the higher position of each member. One goroutine calls it.
func (m *metaPositions) mergePositions(received []*pb.LogPosition) {
	const maxPositionCount = 32 // Members that were replaced long ago are dropped.
	positions := slices.Clone(m.listPositions())
	for _, position := range received {
		index := slices.IndexFunc(positions, func(known *pb.LogPosition) bool { return known.NodeId == position.NodeId })
		if index < 0 {
			positions = append(positions, position)
		} else if position.Sequence > positions[index].Sequence {
			positions[index] = position
		}
	}
	m.current.Store(&pb.LogPositions{Positions: positions[max(len(positions)-maxPositionCount, 0):]})
}

// savePositions writes the positions if they changed. One goroutine calls it.
func (m *metaPositions) savePositions() error {
	current := m.current.Load()
	if current.EqualVT(m.saved) {
		return nil
	}
	content, err := current.MarshalVT()
	if err == nil {
		err = m.directory.WriteFile(metaPositionsFile, content)
	}
	if fsutil.IsOutOfSpace(err) {
		return nil // The next call tries again.
	}
	m.saved = current
	return err
}
