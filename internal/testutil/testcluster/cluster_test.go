package testcluster

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// checkRestarts commits a value, ends all nodes in each possible way, and reads the value after each restart.
func checkRestarts(t *testing.T, c *Cluster) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	database, key := c.MustNewClient(t), []byte("key")
	requireNoError(t, c.SplitRange(ctx, key))
	for name, endProcess := range map[string]func(*Node){
		"stop":       func(n *Node) { requireNoError(t, n.Stop()) },
		"kill":       (*Node).Kill,
		"power loss": func(n *Node) { n.CutPower(0) },
	} {
		_, err := database.RunTransaction(ctx, func(tx *client.Transaction) error { return tx.SetValue(key, []byte(name)) })
		requireNoError(t, err)
		for _, n := range c.ListNodes() {
			if endProcess(n); !errors.Is(n.CheckHealth(), ErrNotRunning) {
				t.Fatalf("%s is running after %s", n.Name, name)
			}
		}
		for _, n := range c.ListNodes() {
			requireNoError(t, n.Start())
		}
		requireNoError(t, c.WaitUntilHealthy(ctx))
		snapshot, err := database.OpenSnapshot(ctx)
		requireNoError(t, err)
		value, _, err := snapshot.GetValue(ctx, key)
		snapshot.Close()
		if err != nil || string(value) != name {
			t.Fatalf("after %s: value=%q error=%v", name, value, err)
		}
	}
	requireNoError(t, c.CheckAllRanges(ctx))
}

func TestSimulatedClusterKeepsDataAcrossRestarts(t *testing.T) {
	RunSimulated(t, Config{}, checkRestarts)
}

func TestLoopbackClusterKeepsDataAcrossRestarts(t *testing.T) {
	testtier.RequireIntegration(t)
	checkRestarts(t, StartLoopback(t, Config{MetaCount: 1}))
}

func TestLoopbackStoreListensAgainWhenItRejoins(t *testing.T) {
	testtier.RequireIntegration(t)
	c := StartLoopback(t, Config{MetaCount: 1})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	store := c.ListStores()[0]
	image := store.CopyDisk()
	requireNoError(t, errors.Join(store.Stop(), store.Start(), c.WaitUntilHealthy(ctx))) // Raises the incarnation.
	formerID, err := c.GetNodeID(ctx, store)
	requireNoError(t, errors.Join(err, c.SplitRange(ctx, []byte("key")), c.CheckAllRanges(ctx), store.Stop()))
	store.RestoreDisk(image)
	requireNoError(t, errors.Join(store.Start(), c.WaitUntilHealthy(ctx)))
	if nodeID, err := c.GetNodeID(ctx, store); err != nil || nodeID == formerID {
		t.Fatalf("node_id=%d error=%v: expected a new id after a start on an old disk", nodeID, err)
	}
}

func TestMountInjectsDiskFaults(t *testing.T) {
	m := newMount(vfs.NewCrashableMem(), &diskFaults{})
	file, err := m.Create("/file", vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	directory, err := m.OpenDir("/")
	requireNoError(t, err)
	_, err = file.Write([]byte("synced"))
	requireNoError(t, errors.Join(err, file.SyncData(), directory.Sync()))

	var image *vfs.MemFS
	m.cutPower = func(keptPercent int) { image = m.cloneDisk(keptPercent, 0) }
	m.syncFailure.Store(newTrigger(1, "file", 0))
	m.crash.Store(newTrigger(3, "file", 0))
	_, err = file.Write([]byte(" unsynced"))
	requireNoError(t, errors.Join(err, directory.Sync()))
	if err := file.SyncData(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("sync returned %v, expected EIO", err)
	}
	requireNoError(t, file.SyncData())

	readImage := func() string {
		file, err := image.Open("/file")
		requireNoError(t, err)
		data, err := io.ReadAll(file)
		requireNoError(t, err)
		return string(data)
	}
	if content := readImage(); content != "synced" {
		t.Fatalf("after the power loss: content=%q, expected only the synced bytes", content)
	}
	_, err = flipBit(image, "/file", rand.New(rand.NewPCG(1, 0)))
	if content := readImage(); err != nil || content == "synced" {
		t.Fatalf("after a bit flip: content=%q error=%v", content, err)
	}
}
