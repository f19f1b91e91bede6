package mvcc

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
)

func TestEngineRunsInsideAndOutsideSimulations(t *testing.T) {
	run := func(t *testing.T) {
		f := newFixture(t)
		for index := range uint64(3000) {
			f.write(2*index+2, newPut(fmt.Sprint("key", index), strings.Repeat("v", int(index%300))))
			if index%500 == 0 {
				f.flushCheckpoint()
			}
		}
		recovered, follower := f.crashAndReplay(), newFixture(t)
		header, chunks := readSnapshot(t, recovered.Range, recovered.getState())
		installed, err := installSnapshot(follower.engine, header, chunks, follower.Range)
		requireNoError(t, err)
		if getChecksum(t, installed, 0) != getChecksum(t, f.Range, 0) {
			t.Fatal("checksums differ after recovery and a snapshot")
		}
		recovered.expectValue("key2999", 6000, strings.Repeat("v", 299))
	}
	for range 2 {
		synctest.Test(t, run)
		run(t)
	}
}

func TestOpenRefusesForeignData(t *testing.T) {
	f := newFixture(t)
	expectRefusal := func(config Config, expected string) {
		t.Helper()
		if _, _, err := OpenEngine(config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Fatalf("error is %v: expected %q", err, expected)
		}
	}
	config := newConfig(f.memory.CrashClone(vfs.CrashCloneCfg{}))
	config.ClusterID++
	expectRefusal(config, "belongs to cluster 0000000000000007")
	config.MemoryLimit = 1
	expectRefusal(config, "memory limit is 1 bytes")
	requireNoError(t, f.engine.db.Set([]byte(identityKey), appendUint64s(nil, 99, testClusterID), pebble.NoSync))
	requireNoError(t, f.engine.Flush())
	expectRefusal(newConfig(f.memory.CrashClone(vfs.CrashCloneCfg{})), "format version is 99")
}

func TestOlderEngineOpensAndTakesTheCurrentVersion(t *testing.T) {
	for version := uint64(1); version < baseFormatVersion; version++ {
		f := newFixture(t)
		f.prewrite(newPrewrite(10, newPut("key", "value"))) // Version 1 encodes a lock without the leader-timed flag.
		requireNoError(t, f.engine.db.Set([]byte(identityKey), appendUint64s(nil, version, testClusterID), pebble.NoSync))
		f.flushCheckpoint()
		upgraded := f.crashAndReplay()
		identity, err := upgraded.engine.readUint64s(identityKey, 2)
		if requireNoError(t, err); identity[0] != baseFormatVersion || getChecksum(t, upgraded.Range, 0) != getChecksum(t, f.Range, 0) {
			t.Fatalf("version=%d identity=%v: expected version %d and an unchanged range", version, identity, baseFormatVersion)
		}
	}
}

func TestMetricsFollowEngineLifetime(t *testing.T) {
	registry, config := prometheus.NewRegistry(), newConfig(vfs.NewMem())
	config.Metrics = registry
	engine, _, err := OpenEngine(config)
	requireNoError(t, err)
	whileOpen, err := registry.Gather()
	requireNoError(t, err)
	requireNoError(t, engine.Close())
	if afterClose, _ := registry.Gather(); len(whileOpen) == 0 || len(afterClose) != 0 {
		t.Fatalf("%d metrics while open and %d after Close", len(whileOpen), len(afterClose))
	}
}
