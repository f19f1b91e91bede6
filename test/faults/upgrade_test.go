package faults

import (
	"context"
	"flag"
	"slices"
	"syscall"
	"time"
)

var previousExecutablePath = flag.String("previous-perkv", "",
	"path of the previous release's binary: the audit starts on it, mixes both in its first round, and finalizes in its second")

// listIntactDiskKinds returns the faults that apply before the finalization, which activates some of the rules for old disks.
func listIntactDiskKinds() []faultKind {
	diskKinds := []string{"empty disk", "old disk", recentStoreImages.name, recentMetaImages.name}
	return slices.DeleteFunc(slices.Clone(faultKinds), func(kind faultKind) bool { return slices.Contains(diskKinds, kind.name) })
}

// changeBinaries upgrades or downgrades target and two other nodes, one after another.
func (i *injector) changeBinaries(target *node) func() {
	for range 3 {
		i.restartWithBinary(target, !target.hasPreviousBinary.Load())
		target = i.nodes[i.random.IntN(len(i.nodes))]
	}
	return func() {}
}

func (i *injector) restartWithBinary(n *node, isPrevious bool) {
	n.stopProcess([]syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}[i.random.IntN(2)])
	n.hasPreviousBinary.Store(isPrevious)
	n.startProcess()
	time.Sleep(i.drawDuration(time.Second))
}

// startFinalization upgrades the remaining nodes, and repeats `upgrade finalize` from a random time on. If faults make every attempt
// fail until ctx ends, awaitFinalization finalizes afterwards.
func (i *injector) startFinalization(ctx context.Context) (awaitFinalization func()) {
	for _, n := range i.nodes {
		if n.hasPreviousBinary.Load() {
			i.restartWithBinary(n, false)
		}
	}
	return i.startOperation(ctx, "finalization", i.drawDuration(2*maxFaultDuration), func(ctx context.Context) error {
		_, err := i.runCommand(ctx, "upgrade", "finalize")
		return err
	})
}
