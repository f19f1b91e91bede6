package wal

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"
)

// trySync waits until the log is idle, and reports whether it acknowledged a Sync.
func trySync(l *Log) bool {
	var isSynced atomic.Bool
	l.Sync(func() { isSynced.Store(true) })
	synctest.Wait()
	return isSynced.Load()
}

func TestST2SegmentIsRecycledOnlyAfterItsReleaseIsSynced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewCrashableMem()
		var isStalled atomic.Bool
		resume := make(chan struct{})
		config := newTestConfig(errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSyncData && isStalled.Load() {
				<-resume
			}
			return nil
		})))
		l := openLog(t, config)
		entries := appendSyncedEntries(t, l, 50, 100)
		isStalled.Store(true)
		l.GetGroup(1).Truncate(50)
		isSynced := trySync(l)
		time.Sleep(time.Minute)
		delay, unsyncedSize, crashed := l.GetSyncDelay(), l.GetUnsyncedSize(), cloneSynced(fs)
		close(resume)
		if isSynced || delay != time.Minute || unsyncedSize == 0 {
			t.Fatalf("is_synced=%t delay=%v unsynced_size=%d during a stalled sync", isSynced, delay, unsyncedSize)
		}
		requireEntries(t, openLog(t, newTestConfig(crashed)).GetGroup(1), entries)

		synctest.Wait()
		_, err := fs.Stat(config.getSegmentPath(1))
		if err == nil || l.GetSyncDelay() != 0 || l.GetUnsyncedSize() != 0 {
			t.Fatalf("stat error=%v delay=%v unsynced_size=%d after the sync, expected no segment 1 and zeros",
				err, l.GetSyncDelay(), l.GetUnsyncedSize())
		}
		requireEntries(t, openLog(t, newTestConfig(cloneSynced(fs))).GetGroup(1), nil)
	})
}

// The test fails each write, sync, rename and directory sync of a run in turn. Later operations would succeed.
// The operation fails after failureDelay of virtual time, when every other goroutine is idle. Otherwise the writer and the
// recycler could start a sync before the other's error has reached the log.
func TestST3FailedOperationIsNeverRetriedOrAcknowledged(t *testing.T) {
	const failureDelay = time.Millisecond
	for failedIndex, wasInjected := int64(1), true; wasInjected; failedIndex++ {
		synctest.Test(t, func(t *testing.T) {
			fs := vfs.NewCrashableMem()
			var operationCount, laterSyncCount atomic.Int64
			var failedOperation atomic.Pointer[errorfs.Op]
			config := newTestConfig(errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind.ReadOrWrite() == errorfs.OpIsRead || operation.Kind == errorfs.OpFilePreallocate {
					return nil
				}
				if failed := failedOperation.Load(); failed != nil && failed.Kind == operation.Kind &&
					(operation.Kind == errorfs.OpFileSyncData || operation.Kind == errorfs.OpFileSync) {
					laterSyncCount.Add(1)
				}
				if operationCount.Add(1) == failedIndex {
					time.Sleep(failureDelay)
					failedOperation.Store(&operation)
					return syscall.EIO
				}
				return nil
			})))
			failures := make(chan error, 2)
			config.OnFailure = func(err error) { failures <- err }
			l, err := Open(config)
			if errors.Is(err, syscall.EIO) {
				return
			}
			requireNoError(t, err)
			g := l.GetGroup(1)
			var acknowledged *raftpb.Entry
			for time.Sleep(2 * failureDelay); g.getLastIndex() < 40 && failedOperation.Load() == nil; {
				entry := appendEntry(g, 1, 5000)
				g.Truncate(entry.GetIndex() - min(2, entry.GetIndex()))
				var isSynced atomic.Bool
				l.Sync(func() { isSynced.Store(true) })
				if time.Sleep(2 * failureDelay); isSynced.Load() {
					acknowledged = entry
				}
			}
			if wasInjected = failedOperation.Load() != nil; !wasInjected {
				_ = l.Close()
				return
			}
			appendEntry(g, 1, 10)
			if trySync(l) || !errors.Is(l.StartIncarnation(), syscall.EIO) {
				t.Fatalf("the log acknowledged a write after %+v failed", failedOperation.Load())
			}
			requireNoError(t, l.Close())
			if len(failures) != 1 || !errors.Is(<-failures, syscall.EIO) || laterSyncCount.Load() != 0 {
				t.Fatalf("%+v: later_sync_count=%d, expected none and one OnFailure call with EIO",
					failedOperation.Load(), laterSyncCount.Load())
			}
			recovered := openLog(t, newTestConfig(cloneSynced(fs))).GetGroup(1)
			if recovered.getLastIndex() < acknowledged.GetIndex() {
				t.Fatalf("last_index=%d, expected at least %d", recovered.getLastIndex(), acknowledged.GetIndex())
			}
		})
	}
}

// retryCountingFS counts the syncs of files whose earlier sync has failed. A path cannot tell them apart, because the
// writer's segment and the next spare are both opened as temporaryName.
type retryCountingFS struct {
	vfs.FS
	retryCount atomic.Int64
}

type retryCountingFile struct {
	vfs.File
	fs        *retryCountingFS
	hasFailed bool
}

func (fs *retryCountingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.wrapFile(fs.FS.Create(name, category))
}

func (fs *retryCountingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.wrapFile(fs.FS.OpenReadWrite(name, category, options...))
}

func (fs *retryCountingFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &retryCountingFile{File: file, fs: fs}, nil
}

func (f *retryCountingFile) Sync() error { return f.recordSync(f.File.Sync()) }

func (f *retryCountingFile) SyncData() error { return f.recordSync(f.File.SyncData()) }

func (f *retryCountingFile) recordSync(err error) error {
	if f.hasFailed {
		f.fs.retryCount.Add(1)
	}
	f.hasFailed = f.hasFailed || err != nil
	return err
}

// Every operation takes virtual time, and the appends do not wait, so the writer and the recycler each fail while the other syncs.
func TestST3SyncThatRacesWithAFailureIsNeverRetriedOrAcknowledged(t *testing.T) {
	const operationDuration, entryCount = time.Millisecond, 60
	raceCount := 0
	for failedIndex, wasInjected := int64(1), true; wasInjected; failedIndex++ {
		synctest.Test(t, func(t *testing.T) {
			disk := vfs.NewCrashableMem()
			var operationCount, activeSyncCount, failureCount atomic.Int64
			var stopTime atomic.Pointer[time.Time]
			fs := &retryCountingFS{FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind.ReadOrWrite() == errorfs.OpIsRead || operation.Kind == errorfs.OpFilePreallocate {
					return nil
				}
				if operationCount.Add(1) == failedIndex {
					time.Sleep(operationDuration / 2)
					raceCount += int(activeSyncCount.Load())
					return syscall.EIO
				}
				if operation.Kind == errorfs.OpFileSyncData {
					activeSyncCount.Add(1)
					defer activeSyncCount.Add(-1)
				}
				time.Sleep(operationDuration)
				return nil
			}))}
			config := newTestConfig(fs)
			config.OnFailure = func(error) { failureCount.Add(1) }
			l, err := Open(config)
			if errors.Is(err, syscall.EIO) {
				return
			}
			requireNoError(t, err)
			go func() {
				<-l.stop
				stopTime.Store(new(time.Now()))
			}()
			var acknowledgedIndex atomic.Uint64
			for g := l.GetGroup(1); g.getLastIndex() < entryCount; time.Sleep(2 * operationDuration) {
				index := appendEntry(g, 1, 5000).GetIndex()
				g.Truncate(index - min(2, index))
				l.Sync(func() {
					acknowledgedIndex.Store(index)
					if stopped := stopTime.Load(); stopped != nil && time.Now().After(*stopped) {
						t.Errorf("failed_index=%d: the log acknowledged index=%d after it had stopped", failedIndex, index)
					}
				})
			}
			time.Sleep(time.Second)
			wasInjected = operationCount.Load() >= failedIndex
			if _ = l.Close(); wasInjected && (failureCount.Load() != 1 || fs.retryCount.Load() != 0) {
				t.Fatalf("failed_index=%d failure_count=%d retry_count=%d: expected one OnFailure call and no retried sync",
					failedIndex, failureCount.Load(), fs.retryCount.Load())
			}
			recovered := openLog(t, newTestConfig(cloneSynced(disk))).GetGroup(1)
			if recovered.getLastIndex() < acknowledgedIndex.Load() {
				t.Fatalf("failed_index=%d last_index=%d: expected at least %d", failedIndex, recovered.getLastIndex(), acknowledgedIndex.Load())
			}
		})
	}
	if raceCount == 0 {
		t.Error("race_count=0: expected failures during another sync")
	}
}

func TestOpenSyncsSegmentNameThatEarlierProcessLeftUnsynced(t *testing.T) {
	fs := vfs.NewCrashableMem()
	newFailingConfig := func(kind errorfs.OpKind, path string) Config {
		return newTestConfig(errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == kind && operation.Path == path {
				return syscall.ENOSPC
			}
			return nil
		})))
	}
	config := newTestConfig(fs)
	if _, err := Open(newFailingConfig(errorfs.OpFileSync, config.Directory)); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("error=%v, expected the failure of the directory sync", err)
	}
	// No spare can be created, so the recycler never syncs the directory.
	l := openLog(t, newFailingConfig(errorfs.OpCreate, config.getTemporaryPath()))
	entries := appendSyncedEntries(t, l, 1, 10)
	requireEntries(t, openLog(t, newTestConfig(cloneSynced(fs))).GetGroup(1), entries)
}

func TestST5LogContinuesInRecycledSegmentsOnFullDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFull atomic.Bool
		config := newTestConfig(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWrite && isFull.Load() {
				return syscall.ENOSPC
			}
			return nil
		})))
		config.OnFailure = func(err error) { t.Errorf("unexpected failure: %v", err) }
		l := openLog(t, config)
		synctest.Wait()
		isFull.Store(true)
		requireNoError(t, l.Close())

		l = openLog(t, config)
		g := l.GetGroup(1)
		for range 300 {
			appendEntry(g, 1, 1000)
			if !trySync(l) {
				t.Fatalf("the log stalled at index=%d", g.getLastIndex())
			}
			g.Truncate(l.ListPinningGroups(1 << 30)[1])
		}

		// Without truncation the log stalls, and resumes when space is freed.
		for range 100 {
			appendEntry(g, 1, 5000)
		}
		if trySync(l) {
			t.Fatal("the log synced more than its segments hold")
		}
		isFull.Store(false)
		time.Sleep(outOfSpaceRetryInterval)
		if !trySync(l) || len(l.ListPinningGroups(1<<30)) != 0 {
			t.Fatal("the log did not resume with its full retention after space was freed")
		}
	})
}

func TestWriteThatFindsNoSpaceWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFull atomic.Bool
		fs := vfs.NewCrashableMem()
		config := newTestConfig(errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWriteAt && isFull.Load() {
				return syscall.ENOSPC
			}
			return nil
		})))
		config.OnFailure = func(err error) { t.Errorf("unexpected failure: %v", err) }
		l := openLog(t, config)
		synctest.Wait()
		isFull.Store(true)
		entry := appendEntry(l.GetGroup(1), 1, 2*int(config.SegmentSize))
		if trySync(l) {
			t.Fatal("the log synced without space")
		}
		isFull.Store(false)
		time.Sleep(outOfSpaceRetryInterval)
		if !trySync(l) {
			t.Fatal("the log did not resume")
		}
		requireEntries(t, openLog(t, newTestConfig(cloneSynced(fs))).GetGroup(1), []*raftpb.Entry{entry})
	})
}
