package mvcc

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/engine"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// The test runs in real time, because the delay is CPU time: over a minute for each read without engine.VerifyTableRead.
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
	live, err := engine.ListLiveTables(config.Config)
	requireNoError(t, err)
	for _, table := range live.Tables {
		if table.Size < uint64(len(value)) {
			continue
		}
		image := r.copyWithDamage(&table, func(content []byte) []byte {
			content[bytes.Index(content, value[len(value)/2:][:32])] ^= 1
			return content
		})
		startTime := time.Now()
		opened, ranges, err := OpenEngine(newConfig(image))
		requireNoError(t, err)
		_, readError := ranges[0].GetValues([][]byte{[]byte("large")}, ReadOptions{ReadTS: 1000}, new(pb.GetResponse))
		cause := opened.db.GetFailure()
		_ = opened.Close() // It repeats cause.
		if _, namesTable := errors.AsType[*engine.TableError](cause); !namesTable || !errors.Is(readError, ErrCorrupt) {
			t.Fatalf("read_error=%v engine_failure=%v: expected ErrCorrupt and a engine.TableError", readError, cause)
		}
		requireNoError(t, RepairTables(newConfig(image), cause, 0, 0))
		if duration := time.Since(startTime); duration > timeout {
			t.Fatalf("duration=%v: expected at most %v", duration, timeout)
		}
		opened, ranges, err = OpenEngine(newConfig(image))
		requireNoError(t, err)
		if len(ranges) != 0 || !opened.HasQuarantine() {
			t.Errorf("range_count=%d has_quarantine=%t: expected 0 and true", len(ranges), opened.HasQuarantine())
		}
		requireNoError(t, opened.Close())
		return
	}
	t.Fatalf("table_count=%d: expected a table of at least %d bytes", len(live.Tables), len(value))
}
