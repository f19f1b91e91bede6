package mvcc

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

// The test runs in real time, because the delay is CPU time: over a minute for each read without verifyLargeBlock.
func TestBitFlipInALargeValueIsDetectedAndRepairedQuickly(t *testing.T) {
	const timeout = 20 * time.Second
	value := make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value) // It never fails.
	f := newFixture(t)
	f.writeKeys("a", 100, 10)
	f.write(1000, newPut("large", string(value)))
	f.flushCheckpoint()
	r := &repairFixture{t: t, disk: f.memory.CrashClone(vfs.CrashCloneCfg{})}
	intact := openFixture(t, r.disk.CrashClone(vfs.CrashCloneCfg{}))
	intact.expectValue("large", 1000, string(value))
	config := newConfig(r.disk)
	config.setDefaults()
	_, tables, err := listLiveTables(config)
	requireNoError(t, err)
	for _, table := range tables {
		if table.Size < uint64(len(value)) {
			continue
		}
		image := r.copyWithDamage(&table, func(content []byte) []byte {
			content[bytes.Index(content, value[len(value)/2:][:32])] ^= 1
			return content
		})
		startTime := time.Now()
		engine, ranges, err := OpenEngine(newConfig(image))
		requireNoError(t, err)
		_, readError := ranges[0].GetValues([][]byte{[]byte("large")}, ReadOptions{ReadTS: 1000}, new(pb.GetResponse))
		cause := engine.health.getFailure()
		_ = engine.Close() // It repeats cause.
		if _, namesTable := errors.AsType[*tableError](cause); !namesTable || !errors.Is(readError, ErrCorrupt) {
			t.Fatalf("read_error=%v engine_failure=%v: expected ErrCorrupt and a tableError", readError, cause)
		}
		requireNoError(t, RepairTables(newConfig(image), cause, 0))
		if duration := time.Since(startTime); duration > timeout {
			t.Fatalf("duration=%v: expected at most %v", duration, timeout)
		}
		engine, ranges, err = OpenEngine(newConfig(image))
		requireNoError(t, err)
		if len(ranges) != 0 || !engine.HasQuarantine() {
			t.Errorf("range_count=%d has_quarantine=%t: expected 0 and true", len(ranges), engine.HasQuarantine())
		}
		requireNoError(t, engine.Close())
		return
	}
	t.Fatalf("table_count=%d: expected a table of at least %d bytes", len(tables), len(value))
}
