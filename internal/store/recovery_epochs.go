package store

import (
	"errors"
	"io/fs"
	"sync/atomic"

	"github.com/perkv/perkv/internal/datadir"
	"github.com/perkv/perkv/internal/fsutil"
	"github.com/perkv/perkv/internal/metaclient"
	"github.com/perkv/perkv/internal/syncutil"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// metaEpochFile holds a pb.SealStoreRequest. The store epoch and the fence need no file, because a store registers before it serves.
const metaEpochFile = "meta-epoch"

// storeEpochs makes the store present its recovery epoch, and reject the nodes that a recovery has fenced.
type storeEpochs struct {
	directory *datadir.Directory
	listener  *transport.Server
	pool      *transport.Pool
	positions *metaPositions

	storeEpoch atomic.Uint32
	fenceTS    atomic.Uint64                       // RecoveryEpochs.fence_ts.
	seal       atomic.Pointer[pb.SealStoreRequest] // The content of metaEpochFile. Never nil.

	mutex syncutil.IOMutex   // Serializes the changes, and guards meta.
	meta  *metaclient.Client // Nil until the store has found a meta member.
}

// loadEpochs starts without a meta epoch if the file is absent or corrupt. The other witnesses then fence the former meta group.
func loadEpochs(directory *datadir.Directory, listener *transport.Server, pool *transport.Pool, positions *metaPositions) (*storeEpochs, error) {
	e, seal := &storeEpochs{directory: directory, listener: listener, pool: pool, positions: positions, mutex: syncutil.NewIOMutex()},
		&pb.SealStoreRequest{}
	content, err := directory.ReadFile(metaEpochFile)
	if err == nil {
		err = seal.UnmarshalVT(content)
	} else if errors.Is(err, fs.ErrNotExist) || errors.Is(err, datadir.ErrCorrupt) {
		err = nil
	}
	e.seal.Store(seal)
	e.enforceEpochs()
	return e, err
}

func (e *storeEpochs) getEpochs() *pb.RecoveryEpochs {
	return &pb.RecoveryEpochs{StoreEpoch: e.storeEpoch.Load(), MetaEpoch: e.seal.Load().MetaEpoch, FenceTs: e.fenceTS.Load()}
}

// listMetaAddresses returns the members of the last recovered meta group, if the store took part in that recovery.
func (e *storeEpochs) listMetaAddresses() []string { return e.seal.Load().MetaAddresses }

func (e *storeEpochs) setMetaClient(meta *metaclient.Client) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.meta = meta
	e.enforceEpochs()
}

// enforceEpochs requires the mutex, unless e is not shared yet.
func (e *storeEpochs) enforceEpochs() {
	epochs := e.getEpochs()
	own := transport.NodeEpoch{Epoch: epochs.StoreEpoch}
	e.positions.raiseMetaEpoch(epochs.MetaEpoch)
	e.listener.SetEpochs(own, epochs)
	e.pool.SetEpochs(own, epochs)
	if e.meta != nil {
		e.meta.SetRecoveredAddresses(e.listMetaAddresses())
	}
}

// adoptEpochs takes the epochs of a response in which the meta leader has accepted the store. They may be nil. On a full disk, the
// next heartbeat repeats the write.
func (e *storeEpochs) adoptEpochs(epochs *pb.RecoveryEpochs) error {
	if epochs.GetStoreEpoch() > e.storeEpoch.Load() || epochs.GetFenceTs() > e.fenceTS.Load() {
		e.mutex.Lock()
		e.fenceTS.Store(max(e.fenceTS.Load(), epochs.FenceTs))
		e.storeEpoch.Store(max(e.storeEpoch.Load(), epochs.StoreEpoch))
		e.enforceEpochs()
		e.mutex.Unlock()
	}
	if err := e.raiseMetaEpoch(&pb.SealStoreRequest{MetaEpoch: epochs.GetMetaEpoch()}); !fsutil.IsOutOfSpace(err) {
		return err
	}
	return nil
}

// raiseMetaEpoch durably fences the meta groups from before seal.MetaEpoch.
func (e *storeEpochs) raiseMetaEpoch(seal *pb.SealStoreRequest) error {
	if seal.MetaEpoch == 0 {
		return nil
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if seal.MetaEpoch <= e.seal.Load().MetaEpoch {
		return nil
	}
	content, err := seal.MarshalVT()
	if err == nil {
		err = e.directory.WriteFile(metaEpochFile, content)
	}
	if err == nil {
		e.seal.Store(seal.CloneVT())
		e.enforceEpochs()
	}
	return err
}
