package store

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/internal/datadir"
	"github.com/perkv/perkv/internal/fsutil"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/metaclient"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	metaPositionsFile           = "meta-positions"
	metaPositionsReportInterval = 500 * time.Millisecond
	storesPerReportInterval     = 32 // More stores lengthen the interval, so that a member's rate of reports is bounded.
	metaPositionsSaveInterval   = time.Second
	// metaPositionsFileSize is constant, so that a full disk can overwrite the file. It exceeds 32 positions and a MetaSummary
	// by over 127 bytes.
	metaPositionsFileSize = 2048
	paddingHeaderSize     = 1 + 2 // The tag and the length of LogPositions.padding.
)

// metaPositions holds the highest log position that the store has seen of each meta member. The store sends them back
// to meta, so that a member with an old disk is detected even if the other members have restarted too.
type metaPositions struct {
	directory  *datadir.Directory
	mergeMutex sync.Mutex // Serializes the writers of current.
	current    atomic.Pointer[pb.LogPositions]
	saveMutex  sync.Mutex // Guards saved and the file. No goroutine waits for it.
	saved      *pb.LogPositions

	isRegistered atomic.Bool
	minMetaEpoch uint32 // Guarded by mergeMutex.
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
	err = m.saved.UnmarshalVT(content)
	m.saved.Padding = nil
	return m, err
}

func (m *metaPositions) listPositions() []*pb.LogPosition { return m.current.Load().Positions }

func (m *metaPositions) servePositions(
	_ context.Context, request *pb.MetaPositionsRequest, response *pb.LogPositions,
) error {
	if nodeID := m.directory.GetIdentity().NodeID; request.NodeId != nodeID {
		return kv.NewError(pb.Code_CODE_UNAVAILABLE, "address serves node_id=%d: expected node_id=%d", nodeID, request.NodeId)
	}
	response.IsRegistered = m.isRegistered.Load()
	request = request.CloneVT()
	if err := m.mergeSummary(request); err != nil {
		return err
	}
	m.mergePositions(request.Positions, request.WitnessedEntry)
	current := m.current.Load()
	if response.Positions, response.WitnessedEntry = current.Positions, current.WitnessedEntry; len(request.Positions) == 0 {
		return nil
	}
	return m.writePositions()
}

// startReports sends the saved positions to every member, and saves its reply, until stop is called. Restarted members need
// both to elect the leader that registers the store, and cannot ask a store whose address has changed.
func (m *metaPositions) startReports(
	ctx context.Context, pool *transport.Pool, meta *metaclient.Client, joinAddresses []string,
) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	nodeID, loaded := m.directory.GetIdentity().NodeID, m.listPositions()
	addresses := slices.Clone(joinAddresses)
	for _, member := range meta.GetCluster().Members {
		addresses = append(addresses, member.Address)
	}
	interval := metaPositionsReportInterval * time.Duration(1+meta.GetCluster().StoreCount/storesPerReportInterval)
	var reporters sync.WaitGroup
	for _, address := range slices.Compact(slices.Sorted(slices.Values(addresses))) {
		reporters.Go(func() {
			for saved := loaded; nodeID != 0 && retry.Sleep(ctx, interval) == nil; {
				peer, reply := pool.GetPeer(address, transport.LaneRequest), new(pb.LogPositions)
				request := &pb.MetaPositionsRequest{NodeId: nodeID, Positions: saved}
				if peer.Call(ctx, transport.MethodReportMetaPositions, request, reply, callTimeout) != nil {
					continue
				}
				for _, witnessAddress := range reply.UnansweredAddresses {
					pool.GetPeer(witnessAddress, transport.LaneRaft) // The listener forwards calls only to such peers.
				}
				if len(reply.Positions) == 0 {
					continue
				}
				m.mergePositions(reply.Positions, nil)
				if merged := m.listPositions(); m.writePositions() == nil {
					saved = merged
				}
			}
		})
	}
	return func() {
		cancel()
		reporters.Wait()
	}
}

// mergeSummary keeps the summary of the later entry. It rejects a meta group that raiseMetaEpoch has fenced.
func (m *metaPositions) mergeSummary(request *pb.MetaPositionsRequest) error {
	m.mergeMutex.Lock()
	defer m.mergeMutex.Unlock()
	if request.MetaEpoch < m.minMetaEpoch {
		return kv.NewError(pb.Code_CODE_UNAVAILABLE, "meta_epoch=%d is fenced: expected at least %d", request.MetaEpoch, m.minMetaEpoch)
	}
	if len(request.MetaSummary) > kv.MaxMetaSummarySize {
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "meta_summary has %d bytes: expected at most %d", len(request.MetaSummary),
			kv.MaxMetaSummarySize)
	}
	if current := m.current.Load(); len(request.MetaSummary) > 0 && kv.CompareEntries(request.WitnessedEntry, current.WitnessedEntry) >= 0 {
		m.current.Store(&pb.LogPositions{Positions: current.Positions, WitnessedEntry: request.WitnessedEntry, MetaSummary: request.MetaSummary})
	}
	return nil
}

// raiseMetaEpoch ends the witnessing for earlier meta groups. Afterwards, current has every summary that they have had acknowledged.
func (m *metaPositions) raiseMetaEpoch(metaEpoch uint32) {
	m.mergeMutex.Lock()
	defer m.mergeMutex.Unlock()
	m.minMetaEpoch = max(m.minMetaEpoch, metaEpoch)
}

// mergePositions keeps the higher position of each member, and the later entry.
func (m *metaPositions) mergePositions(received []*pb.LogPosition, entry *pb.EntryId) {
	const maxPositionCount = 32 // Members that were replaced long ago are dropped.
	m.mergeMutex.Lock()
	defer m.mergeMutex.Unlock()
	positions := slices.Clone(m.listPositions())
	for _, position := range received {
		index := slices.IndexFunc(positions, func(known *pb.LogPosition) bool { return known.NodeId == position.NodeId })
		if index < 0 {
			positions = append(positions, position)
		} else if position.Sequence > positions[index].Sequence {
			positions[index] = position
		}
	}
	entry = slices.MaxFunc([]*pb.EntryId{m.current.Load().WitnessedEntry, entry}, kv.CompareEntries)
	m.current.Store(&pb.LogPositions{
		Positions: positions[max(len(positions)-maxPositionCount, 0):], WitnessedEntry: entry, MetaSummary: m.current.Load().MetaSummary,
	})
}

// savePositions is writePositions without the errors that its next call may not have.
func (m *metaPositions) savePositions() error {
	if err := m.writePositions(); !fsutil.IsOutOfSpace(err) && !kv.HasCode(err, pb.Code_CODE_OVERLOADED) {
		return err
	}
	return nil
}

// writePositions makes the positions durable if they changed.
func (m *metaPositions) writePositions() error {
	if !m.saveMutex.TryLock() {
		return kv.NewError(pb.Code_CODE_OVERLOADED, "a write of %s is in progress", metaPositionsFile)
	}
	defer m.saveMutex.Unlock()
	current := m.current.Load()
	if current.EqualVT(m.saved) {
		return nil
	}
	padded := current.CloneVT()
	padded.Padding = make([]byte, metaPositionsFileSize-paddingHeaderSize-current.SizeVT())
	content, err := padded.MarshalVT()
	if err == nil {
		err = m.directory.OverwriteFile(metaPositionsFile, content)
	}
	if err == nil && m.directory.GetSpareCapacity(metaPositionsFile) < len(content) {
		err = m.directory.OverwriteFile(metaPositionsFile, content) // The spare is the previous version.
	}
	if err == nil {
		m.saved = current
	}
	return err
}
