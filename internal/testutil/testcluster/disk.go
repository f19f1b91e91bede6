package testcluster

import (
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const diskCapacity = 100 << 30

// mount is the view that one process has of its node's disk. It injects the disk faults. After a crash the node
// continues with a clone, and whatever the dead process still writes to its mount is lost.
type mount struct {
	vfs.FS
	memory *vfs.MemFS
	faults *diskFaults
	// cloneMutex excludes CrashClone from the two MemFS methods that take its read lock recursively.
	cloneMutex sync.Mutex
	detached   chan struct{} // Closed when the process has crashed: faults no longer apply.
	detachOnce sync.Once

	tableSizes sync.Map // By file name, as of the last sync. It spares sumFileSizes most calls of Stat.

	syncFailure   atomic.Pointer[trigger]
	hasSyncFailed atomic.Bool
	crash         atomic.Pointer[trigger]
	cutPower      func(keptPercent int)
}

// trigger selects the n-th next operation on a path that contains pathPart.
type trigger struct {
	pathPart       string
	remainingCount atomic.Int64
	keptPercent    int // For a crash.
}

func newTrigger(operationCount int, pathPart string, keptPercent int) *trigger {
	t := &trigger{pathPart: pathPart, keptPercent: keptPercent}
	t.remainingCount.Store(int64(operationCount))
	return t
}

func (t *trigger) countOperation(path string) (isDue bool) {
	return t != nil && strings.Contains(path, t.pathPart) && t.remainingCount.Add(-1) == 0
}

// diskFaults are the conditions of a disk that outlast a process.
type diskFaults struct {
	syncDelay    atomic.Int64
	isFull       atomic.Bool
	isExhausted  atomic.Bool
	capacity     atomic.Uint64 // 0 is unlimited.
	foreignSize  atomic.Uint64
	syncsResumed atomic.Pointer[chan struct{}] // Not nil while syncs hang.
}

func newMount(memory *vfs.MemFS, faults *diskFaults) *mount {
	m := &mount{memory: memory, faults: faults, detached: make(chan struct{})}
	m.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(m.injectFault))
	return m
}

func (m *mount) detachDisk() { m.detachOnce.Do(func() { close(m.detached) }) }

func (m *mount) isDetached() bool {
	select {
	case <-m.detached:
		return true
	default:
		return false
	}
}

func (m *mount) injectFault(operation errorfs.Op) error {
	if crash := m.crash.Load(); operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && crash.countOperation(operation.Path) {
		m.cutPower(crash.keptPercent)
	}
	if m.isDetached() {
		return nil
	}
	isGrowing := operation.Kind == errorfs.OpCreate || operation.Kind == errorfs.OpFileWrite
	capacity := m.faults.capacity.Load()
	if isGrowing && (m.faults.isExhausted.Load() || capacity != 0 && m.sumFileSizes(dataDirectory)+m.faults.foreignSize.Load() >= capacity) {
		return syscall.ENOSPC
	}
	// Only log segments and tables are slow. Other syncs may run under a mutex, which would stop virtual time.
	isEngineMetadata := strings.Contains(operation.Path, "/engine/") && !strings.HasSuffix(operation.Path, ".sst")
	if operation.Kind == errorfs.OpFileSyncData && !isEngineMetadata {
		m.delaySync()
	}
	isSync := operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
	if isSync && capacity != 0 && strings.HasSuffix(operation.Path, ".sst") {
		if info, err := m.memory.Stat(operation.Path); err == nil {
			m.tableSizes.Store(info.Name(), uint64(info.Size()))
		}
	}
	if isSync && m.syncFailure.Load().countOperation(operation.Path) {
		m.hasSyncFailed.Store(true)
		return syscall.EIO
	}
	return nil
}

func (m *mount) delaySync() {
	if delay := m.faults.syncDelay.Load(); delay > 0 {
		select {
		case <-time.After(time.Duration(delay/2 + rand.Int64N(delay))):
		case <-m.detached:
		}
	}
	if resumed := m.faults.syncsResumed.Load(); resumed != nil {
		select {
		case <-*resumed:
		case <-m.detached:
		}
	}
}

// Link implements vfs.FS.
func (m *mount) Link(oldName, newName string) error {
	if err := m.injectFault(errorfs.Op{Kind: errorfs.OpLink, Path: oldName}); err != nil {
		return err
	}
	if strings.Contains(oldName, "/staging/") {
		m.tableSizes.Store(m.PathBase(oldName), uint64(0)) // The new name has the size from now on.
	}
	m.cloneMutex.Lock()
	defer m.cloneMutex.Unlock()
	return m.memory.Link(oldName, newName)
}

// ReuseForWrite implements vfs.FS.
func (m *mount) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := m.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return m.OpenReadWrite(newName, category)
}

// GetDiskUsage implements vfs.FS.
func (m *mount) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if capacity := m.faults.capacity.Load(); capacity != 0 {
		usedBytes := min(m.sumFileSizes(dataDirectory)+m.faults.foreignSize.Load(), capacity)
		return vfs.DiskUsage{AvailBytes: capacity - usedBytes, TotalBytes: capacity, UsedBytes: usedBytes}, nil
	}
	usedBytes := uint64(1 << 30)
	if m.faults.isFull.Load() {
		usedBytes = diskCapacity - 1<<20
	}
	return vfs.DiskUsage{AvailBytes: diskCapacity - usedBytes, TotalBytes: diskCapacity, UsedBytes: usedBytes}, nil
}

// sumFileSizes returns the size of the files below directory. It skips those that are deleted meanwhile.
func (m *mount) sumFileSizes(directory string) (size uint64) {
	names, _ := m.memory.List(directory)
	for _, name := range names {
		if tableSize, isSynced := m.tableSizes.Load(name); isSynced {
			size += tableSize.(uint64)
		} else if info, err := m.memory.Stat(directory + "/" + name); err == nil && info.IsDir() {
			size += m.sumFileSizes(directory + "/" + name)
		} else if err == nil {
			size += uint64(info.Size())
		}
	}
	return size
}

// cloneDisk returns the synced content of the disk, and each unsynced block or file with keptPercent probability.
func (m *mount) cloneDisk(keptPercent int, seed uint64) *vfs.MemFS {
	m.cloneMutex.Lock()
	defer m.cloneMutex.Unlock()
	return m.memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: keptPercent, RNG: rand.New(rand.NewPCG(seed, 0))})
}

// listFiles returns the paths of the non-empty files below directory.
func listFiles(fs vfs.FS, directory string) ([]string, error) {
	names, err := fs.List(directory)
	var paths []string
	for _, name := range names {
		path := fs.PathJoin(directory, name)
		info, err := fs.Stat(path)
		if err != nil {
			return nil, err
		}
		if info.IsDir() {
			nestedPaths, err := listFiles(fs, path)
			if err != nil {
				return nil, err
			}
			paths = append(paths, nestedPaths...)
		} else if info.Size() > 0 {
			paths = append(paths, path)
		}
	}
	return paths, err
}

// flipBit durably inverts a random bit of the file at path. It skips trailing zeros, which are preallocated space.
func flipBit(memory *vfs.MemFS, path string, random *rand.Rand) (offset int, err error) {
	data, err := memory.UnsafeGetFileDataBuffer(path)
	if err != nil {
		return 0, err
	}
	offset = random.IntN(max(len(strings.TrimRight(string(data), "\x00")), 1))
	file, err := memory.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return 0, err
	}
	_, err = file.WriteAt([]byte{data[offset] ^ 1<<random.IntN(8)}, int64(offset))
	return offset, errors.Join(err, file.Sync(), file.Close())
}
