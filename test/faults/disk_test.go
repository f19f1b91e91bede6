package faults

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/datadir"
	"github.com/perkv/perkv/internal/kv"
)

const (
	// oldDiskAge is far above the interval at which log positions are reported.
	oldDiskAge = 2 * time.Second
	// maxRecentImageAge keeps an image younger than an election timeout, and often younger than the last position report.
	maxRecentImageAge = 600 * time.Millisecond
	// registrationDelay is the time after which a store on an empty directory replaces the silent one at its address.
	registrationDelay = 3 * time.Second
	ballastFileName   = "ballast"
)

var (
	recentStoreImages = faultKind{"recent images of stores", func(i *injector, _ *node) func() { return i.restoreRecentImages(roleStore) }}
	recentMetaImages  = faultKind{"recent images of members", func(i *injector, _ *node) func() { return i.restoreRecentImages(roleMeta) }}
)

// diskFaults records the old and empty disks of a run.
type diskFaults struct {
	roundCounts map[string]int // By role. The cluster is fully replicated when a round begins.
	oldCounts   map[string]int // By role, in all rounds.
	hadOldDisk  map[*node]bool
	// lostNodeIDs has the kv.NodeID of each old or empty disk as a key. The value is true for an empty disk.
	lostNodeIDs sync.Map
}

func (d *diskFaults) formatCounts() string {
	return fmt.Sprintf("old_store_disks=%d old_meta_disks=%d", d.oldCounts[roleStore], d.oldCounts[roleMeta])
}

// getMinoritySize returns the largest minority of a Raft group of role. The replica count never falls below its initial value.
func (c *cluster) getMinoritySize(role string) int {
	if role == roleMeta {
		return (c.config.metaCount - 1) / 2
	}
	return (int(c.config.settings.ReplicaCount) - 1) / 2
}

// reserveDiskFaults returns how many disks of role, up to maxCount, may become old or empty within the fault model.
func (i *injector) reserveDiskFaults(role string, maxCount int) (count int) {
	count = min(maxCount, i.getMinoritySize(role)-i.disks.roundCounts[role])
	i.disks.roundCounts[role] += count
	return count
}

// markNodeIDLost adds the id in the data directory of the stopped node n to lostNodeIDs.
func (i *injector) markNodeIDLost(n *node, isWiped bool) {
	content, err := os.ReadFile(filepath.Join(n.getDataDirectory(), "identity.json"))
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	var identity datadir.Identity
	requireNoError(i.t, "read the identity of "+n.name, errors.Join(err, json.Unmarshal(content, &identity)))
	for _, nodeID := range append([]kv.NodeID{identity.NodeID}, identity.FormerNodeIDs...) {
		if wasWiped, _ := i.disks.lostNodeIDs.Load(nodeID); wasWiped != true {
			i.disks.lostNodeIDs.Store(nodeID, isWiped)
		}
	}
}

func (n *node) getImageDirectory() string { return n.getDataDirectory() + ".image" }

// ballastlessFS hides the ballast file, which has no data and would make most of a copy. A starting node creates it again.
type ballastlessFS struct{ fs.FS }

func (b ballastlessFS) ReadDir(name string) ([]fs.DirEntry, error) {
	entries, err := fs.ReadDir(b.FS, name)
	return slices.DeleteFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() == ballastFileName }), err
}

// createImage copies the data directory of n, and leaves its process paused.
func (n *node) createImage() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if p := n.process.Load(); p != nil {
		n.sendSignal(syscall.SIGSTOP)
		// Wait4 returns once every thread has stopped, or the process has exited.
		for _, err := syscall.Wait4(p.Pid, nil, syscall.WUNTRACED, nil); errors.Is(err, syscall.EINTR); {
			_, err = syscall.Wait4(p.Pid, nil, syscall.WUNTRACED, nil)
		}
	}
	if err := os.MkdirAll(n.getDataDirectory(), 0o700); err != nil { // A process on an empty disk may not have created it yet.
		return err
	}
	return os.CopyFS(n.getImageDirectory(), ballastlessFS{os.DirFS(n.getDataDirectory())})
}

// createImages leaves the running nodes paused until resume is called.
func (i *injector) createImages(nodes []*node) (resume func()) {
	var copies errgroup.Group
	for _, n := range nodes {
		copies.Go(n.createImage)
	}
	requireNoError(i.t, "copy the data directories", copies.Wait())
	return func() {
		for _, n := range nodes {
			n.sendSignal(syscall.SIGCONT)
		}
	}
}

// restoreImage replaces the data directory of the stopped node n with its image.
func (i *injector) restoreImage(n *node) {
	i.markNodeIDLost(n, false)
	requireNoError(i.t, "remove the data directory", os.RemoveAll(n.getDataDirectory()))
	requireNoError(i.t, "restore the data directory", os.Rename(n.getImageDirectory(), n.getDataDirectory()))
	i.markNodeIDLost(n, false)
	i.disks.hadOldDisk[n] = true
	i.disks.oldCounts[n.role]++
}

func (i *injector) removeDataDirectory(n *node) {
	n.stopProcess(syscall.SIGKILL)
	i.markNodeIDLost(n, true)
	requireNoError(i.t, "remove the data directory", os.RemoveAll(n.getDataDirectory()))
}

func (i *injector) wipeDisk(n *node) func() {
	if i.reserveDiskFaults(n.role, 1) == 0 {
		return nil
	}
	i.removeDataDirectory(n)
	return n.startProcess
}

// restoreOldDisk copies the data directory between two processes, lets the node run, and then replaces the directory with the copy.
func (i *injector) restoreOldDisk(n *node) func() {
	if i.reserveDiskFaults(n.role, 1) == 0 {
		return nil
	}
	n.stopProcess(syscall.SIGKILL)
	i.createImages([]*node{n})
	n.startProcess()
	time.Sleep(oldDiskAge)
	n.stopProcess(syscall.SIGKILL)
	i.restoreImage(n)
	return n.startProcess
}

// restoreRecentImages makes a minority of role lose its last acknowledgements, while the nodes that can prove the loss are few.
// A second minority lags behind blocked or delayed links, so that commits need the first. The remaining nodes hold those commits.
// When the first minority restarts beside the second, the holders are killed, isolated or slow.
func (i *injector) restoreRecentImages(role string) func() {
	oldCount := i.reserveDiskFaults(role, i.getMinoritySize(role))
	if oldCount == 0 {
		return nil
	}
	nodes := i.drawNodes(role, len(i.listNodes(role)))
	holderIndex := oldCount + i.getMinoritySize(role)
	old, lagging, holders := nodes[:oldCount], nodes[oldCount:holderIndex], nodes[holderIndex:]

	i.separateNodes(lagging, nodes)
	time.Sleep(i.drawDuration(maxFaultInterval))
	i.waitForCommit() // A node that acknowledges nothing would lose nothing.
	resume := i.createImages(old)
	if role == roleStore && i.random.IntN(4) > 0 {
		// The commits that the pause has delayed still complete, but meta receives no log position that would expose the images.
		i.network.addBlockedLinks(func(source, destination *node) bool {
			return source != nil && destination != nil && source.role != destination.role
		})
	}
	resume()
	time.Sleep(i.drawDuration(maxRecentImageAge >> i.random.IntN(4)))
	areHoldersKilled := i.random.IntN(2) == 0
	if areHoldersKilled {
		killProcesses(slices.Concat(old, holders))
	} else {
		killProcesses(old)
	}
	i.network.resetWaitingConnections() // The lagging nodes would otherwise receive the lost entries.
	if areHoldersKilled {
		i.network.healPartition()
	} else {
		i.separateNodes(holders, i.nodes)
	}
	for _, n := range old {
		i.restoreImage(n)
	}
	startProcesses(old)
	i.waitForCommit() // The holders stay away for long enough that the others could elect a leader.
	return func() {
		i.network.healPartition()
		startProcesses(holders)
	}
}

// waitForCommit returns after one commit or maxFaultDuration.
func (i *injector) waitForCommit() {
	ctx, cancel := context.WithTimeout(i.t.Context(), maxFaultDuration)
	defer cancel()
	_, _ = i.database.ExecuteBatch(ctx, client.SetValue([]byte("injector"), nil)) // The fault also applies to an unavailable cluster.
}

// separateNodes blocks or delays the links between side and the rest of nodes. It replaces the partition.
func (i *injector) separateNodes(side, nodes []*node) {
	isSeparated := func(source, destination *node) bool {
		return slices.Contains(nodes, source) && slices.Contains(nodes, destination) &&
			slices.Contains(side, source) != slices.Contains(side, destination)
	}
	if i.random.IntN(2) == 0 {
		i.network.blockLinks(isSeparated)
		i.network.getDelay.Store(nil)
		return
	}
	i.network.delayLinks(func(source, destination *node) time.Duration {
		if isSeparated(source, destination) {
			return maxLinkDelay
		}
		return 0
	})
	i.network.isBlocked.Store(nil)
}

// detachDisk runs a store on an empty directory, as after a failed mount, and then on its intact one. The store
// discards that directory if its replicas have been rebuilt meanwhile.
func (i *injector) detachDisk(n *node) func() {
	if n.role != roleStore || i.reserveDiskFaults(n.role, 1) == 0 { // The temporary directory may receive replicas.
		return nil
	}
	intactDirectory := n.getDataDirectory() + ".intact"
	n.stopProcess(syscall.SIGKILL)
	i.markNodeIDLost(n, false)
	requireNoError(i.t, "detach the data directory", os.Rename(n.getDataDirectory(), intactDirectory))
	n.startProcess()
	time.Sleep(registrationDelay)
	return func() {
		i.removeDataDirectory(n)
		requireNoError(i.t, "attach the data directory", os.Rename(intactDirectory, n.getDataDirectory()))
		n.startProcess()
	}
}
