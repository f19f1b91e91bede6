package testcluster

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SetClockOffset sets the node's wall clock to the true time plus offset.
func (n *Node) SetClockOffset(offset time.Duration) {
	n.logFault("set the clock", "offset", offset)
	n.clockOffset.Store(int64(offset))
}

// SetSyncDelay sets the mean duration of a sync of a log segment or table.
func (n *Node) SetSyncDelay(delay time.Duration) { n.faults.syncDelay.Store(int64(delay)) }

// HangSyncs blocks the syncs of log segments and tables until ResumeSyncs.
func (n *Node) HangSyncs() {
	n.logFault("hang syncs")
	resumed := make(chan struct{})
	n.faults.syncsResumed.CompareAndSwap(nil, &resumed)
}

// ResumeSyncs reverts HangSyncs.
func (n *Node) ResumeSyncs() {
	if resumed := n.faults.syncsResumed.Swap(nil); resumed != nil {
		n.logFault("resume syncs")
		close(*resumed)
	}
}

// SetDiskFull makes the disk report that 1 MiB is left, or reverts that. Writes still succeed.
func (n *Node) SetDiskFull(isFull bool) {
	n.logFault("set the disk usage", "is_full", isFull)
	n.faults.isFull.Store(isFull)
}

// SetDiskExhausted makes file creation and appends fail with ENOSPC, or reverts that. Overwrites still succeed.
func (n *Node) SetDiskExhausted(isExhausted bool) {
	n.logFault("set the disk space", "is_exhausted", isExhausted)
	n.faults.isExhausted.Store(isExhausted)
}

// SetDiskCapacity makes the disk report its real usage, and fail appends with ENOSPC once its files have capacity bytes.
// 0 reverts that.
func (n *Node) SetDiskCapacity(capacity uint64) {
	n.logFault("set the disk capacity", "capacity", capacity)
	n.faults.capacity.Store(capacity)
}

// SetForeignSize makes the files of other programs take size bytes of the capacity.
func (n *Node) SetForeignSize(size uint64) { n.faults.foreignSize.Store(size) }

// FailSync makes the live process's syncCount-th next sync of a path that contains pathPart fail with EIO. Later syncs
// succeed. When that process exits, its unsynced writes are dropped.
func (n *Node) FailSync(syncCount int, pathPart string) {
	if p := n.getProcess(); p != nil {
		n.logFault("fail a sync", "sync_count", syncCount, "path_part", pathPart)
		p.mount.syncFailure.Store(newTrigger(syncCount, pathPart, 0))
	}
}

// CutPowerAtWrite calls CutPower just before the writeCount-th next write, sync or directory change of the live
// process. If pathPart is not empty, only operations on paths that contain it count.
func (n *Node) CutPowerAtWrite(writeCount int, pathPart string, keptPercent int) {
	if p := n.getProcess(); p != nil {
		p.mount.crash.Store(newTrigger(writeCount, pathPart, keptPercent))
	}
}

// CancelScheduledFaults reverts a FailSync or CutPowerAtWrite that has not taken effect.
func (n *Node) CancelScheduledFaults() {
	if p := n.getProcess(); p != nil {
		p.mount.syncFailure.Store(nil)
		p.mount.crash.Store(nil)
	}
}

// CopyDisk returns an image of the disk, as a volume snapshot would: only what is synced. The node may be running.
func (n *Node) CopyDisk() *vfs.MemFS {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process != nil {
		return n.process.mount.cloneDisk(0, 0)
	}
	return n.disk.CrashClone(vfs.CrashCloneCfg{})
}

// RestoreDisk kills the node and replaces its disk with a copy of image, a result of CopyDisk.
func (n *Node) RestoreDisk(image *vfs.MemFS) {
	n.Kill()
	n.logFault("replace the disk")
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.disk = image.CrashClone(vfs.CrashCloneCfg{})
}

// WipeDisk kills the node and empties its disk.
func (n *Node) WipeDisk() { n.RestoreDisk(vfs.NewCrashableMem()) }

// FlipBit kills the node and inverts one bit of a random file whose path contains pathPart. It returns that path.
func (n *Node) FlipBit(pathPart string, random *rand.Rand) (string, error) {
	n.Kill()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	paths, err := listFiles(n.disk, dataDirectory)
	if err != nil {
		return "", err
	}
	paths = slices.DeleteFunc(paths, func(path string) bool { return !strings.Contains(path, pathPart) })
	if len(paths) == 0 {
		return "", fmt.Errorf("%s has no file whose path contains %q", n.Name, pathPart)
	}
	slices.Sort(paths)
	path := paths[random.IntN(len(paths))]
	offset, err := flipBit(n.disk, path, random)
	n.logFault("flip a bit", "path", path, "offset", offset)
	return path, err
}

// FlipBitWhileRunning inverts a bit of the first copy of content in each file whose path contains pathPart.
func (n *Node) FlipBitWhileRunning(pathPart string, content []byte) error {
	image := n.CopyDisk()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	paths, err := listFiles(image, dataDirectory)
	for _, path := range paths {
		data, _ := image.UnsafeGetFileDataBuffer(path) // listFiles has found it.
		if offset := bytes.Index(data, content); offset >= 0 && strings.Contains(path, pathPart) {
			file, openError := n.disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			if openError != nil {
				return openError
			}
			_, writeError := file.WriteAt([]byte{data[offset] ^ 1}, int64(offset))
			err = errors.Join(err, writeError, file.Sync(), file.Close())
		}
	}
	return err
}
