package mvcc

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/perkv/perkv/internal/engine"
	"github.com/perkv/perkv/internal/fsutil"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const repairSafePoint = 5

// repairFixture is the disk of an engine with the ranges 1 to 3, whose tables span all of them.
type repairFixture struct {
	t         *testing.T
	disk      *vfs.MemFS
	ranges    []*Range
	checksums map[kv.RangeID]uint64
	tables    []pebble.SSTableInfo
}

func newRepairFixture(t *testing.T) *repairFixture { return newRepairFixtureWithKeys(t, 1000) }

func newRepairFixtureWithKeys(t *testing.T, keysPerRange int) *repairFixture {
	f := newFixture(t)
	for index, prefix := range []string{"a", "b", "c", "d"} {
		f.writeKeys(prefix, keysPerRange, uint64(10+index*3000))
	}
	ranges, err := f.Split(newState(1, "", "b", 1),
		[]*pb.RangeState{newState(2, "b", "c", 1), newState(3, "c", "d", 1), newState(4, "d", "", 1)})
	requireNoError(t, errors.Join(err, f.engine.Flush(), f.engine.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false)))
	// The newer tables hold range deletions and the safe point.
	requireNoError(t, errors.Join(ranges[2].Destroy(), f.engine.RaiseSafePoint(repairSafePoint), f.engine.Flush()))
	r := &repairFixture{
		t: t, disk: f.memory.CrashClone(vfs.CrashCloneCfg{}), ranges: []*Range{f.Range, ranges[0], ranges[1]},
		checksums: map[kv.RangeID]uint64{},
	}
	for _, columns := range r.ranges {
		r.checksums[columns.getRangeID()] = getChecksum(t, columns, repairSafePoint)
	}
	config := newConfig(r.disk)
	config.setDefaults()
	live, err := engine.ListLiveTables(config.Config)
	requireNoError(t, err)
	r.tables = live.Tables
	return r
}

// copyWithDamage returns a copy of the disk in which damage has changed the content of table.
func (r *repairFixture) copyWithDamage(table *pebble.SSTableInfo, damage func(content []byte) []byte) *vfs.MemFS {
	image, path := r.disk.CrashClone(vfs.CrashCloneCfg{}), "engine/"+engine.GetTableName(table)
	content, err := fsutil.ReadOptionalFile(image, path)
	requireNoError(r.t, err)
	if content = damage(content); content == nil {
		requireNoError(r.t, image.Remove(path))
	} else {
		requireNoError(r.t, new(newConfig(image)).replaceFile(path, content))
	}
	return image
}

// copyWithDamagedRange2 flips a bit in the middle of the versions of range 2.
func (r *repairFixture) copyWithDamagedRange2() *vfs.MemFS {
	table := slices.MaxFunc(r.tables, func(a, b pebble.SSTableInfo) int { return int(a.Size) - int(b.Size) })
	return r.copyWithDamage(&table, func(content []byte) []byte {
		content[len(content)*39/100] ^= 1 // Whether or not a compaction has dropped range 4.
		return content
	})
}

// openAndVerify returns ErrCorrupt, or requires that each range of image is unchanged and that compactions succeed.
func (r *repairFixture) openAndVerify(image vfs.FS) (rangeIDs []kv.RangeID, err error) {
	engine, ranges, err := OpenEngine(newConfig(image))
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(engine.db.GetFailure(), err, engine.Close()) }()
	for _, columns := range ranges {
		checksum, err := columns.OpenChecksum(repairSafePoint, 0)(r.t.Context())
		if err != nil {
			return nil, err
		}
		if rangeIDs = append(rangeIDs, columns.getRangeID()); checksum != r.checksums[columns.getRangeID()] {
			r.t.Fatalf("range_id=%d is not quarantined, and its checksum has changed", columns.getRangeID())
		}
	}
	if safePoint := engine.GetSafePoint(); safePoint != repairSafePoint {
		r.t.Fatalf("safe_point=%d: expected %d", safePoint, repairSafePoint)
	}
	return rangeIDs, engine.db.Compact(r.t.Context(), []byte{0}, []byte{0xff}, false)
}

// repairAndVerify is openAndVerify, with one repair if that finds corruption.
func (r *repairFixture) repairAndVerify(image vfs.FS) []kv.RangeID {
	rangeIDs, err := r.openAndVerify(image)
	if errors.Is(err, ErrCorrupt) {
		requireNoError(r.t, RepairTables(newConfig(image), err, repairSafePoint, 0))
		rangeIDs, err = r.openAndVerify(image)
	}
	requireNoError(r.t, err)
	return rangeIDs
}

func (r *repairFixture) expectRanges(image vfs.FS, expectedIDs ...kv.RangeID) {
	r.t.Helper()
	if rangeIDs := r.repairAndVerify(image); !slices.Equal(rangeIDs, expectedIDs) {
		r.t.Fatalf("range_ids=%v: expected %v", rangeIDs, expectedIDs)
	}
}

func TestRangeIsIntactOrQuarantinedAfterDamageToAnyTable(t *testing.T) {
	testtier.RequireIntegration(t)
	synctest.Test(t, func(t *testing.T) {
		r := newRepairFixture(t)
		for _, table := range r.tables {
			incomplete := r.copyWithDamage(&table, func([]byte) []byte { return nil })
			if err := RepairTables(newConfig(incomplete), ErrCorrupt, 0, 0); !errors.Is(err, ErrCorrupt) {
				t.Fatalf("repair of a missing table returned %v: expected ErrCorrupt", err)
			}
			r.repairAndVerify(r.copyWithDamage(&table, func(content []byte) []byte { return content[:len(content)/2] }))
			// The footer and the small blocks are at the end.
			for distance := 1; distance <= int(table.Size); distance += 12 + distance/3 {
				r.repairAndVerify(r.copyWithDamage(&table, func(content []byte) []byte {
					content[len(content)-distance] ^= 1
					return content
				}))
			}
		}
	})
}

// The test runs in real time, so its tables have row blocks.
func TestDamagedBlockQuarantinesOnlyItsRangeUntilASnapshot(t *testing.T) {
	r := newRepairFixture(t)
	image := r.copyWithDamagedRange2()
	r.expectRanges(image, 1, 3)
	r.expectRanges(image, 1, 3)
	engine, _, err := OpenEngine(newConfig(image))
	requireNoError(t, err)
	header, chunks := readSnapshot(t, r.ranges[1], r.ranges[1].GetLoadedState())
	_, err = installSnapshot(engine, header, chunks, nil)
	requireNoError(t, errors.Join(err, engine.Close()))
	r.expectRanges(image, 1, 2, 3)
}

func TestQuarantinedDataStaysUntilItsRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRepairFixture(t)
		image := r.copyWithDamagedRange2()
		r.expectRanges(image, 1, 3)
		engine := openFixture(t, image).engine
		for _, isKept := range []bool{true, false} {
			originals, err := engine.config.listRepairedTables(originalSuffix)
			requireNoError(t, err)
			versionCount := countRecords(t, engine, columnWrite)
			if engine.HasQuarantine() != isKept || len(originals) > 0 != isKept || versionCount > 2000 != isKept {
				t.Fatalf("has_quarantine=%t originals=%q version_count=%d: expected is_kept=%t",
					engine.HasQuarantine(), originals, versionCount, isKept)
			}
			requireNoError(t, engine.ReleaseQuarantine([]*pb.RangeDescriptor{r.ranges[1].GetLoadedState().Range}))
		}
		r.expectRanges(image.CrashClone(vfs.CrashCloneCfg{}), 1, 3)
	})
}

func TestPowerLossDuringARepairKeepsTheQuarantine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRepairFixture(t)
		var mutex sync.Mutex
		var images []*vfs.MemFS
		disk, random := r.copyWithDamagedRange2(), rand.New(rand.NewPCG(1, 2))
		r.expectRanges(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSync {
				mutex.Lock()
				defer mutex.Unlock()
				images = append(images, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
			}
			return nil
		})), 1, 3)
		for _, image := range images {
			r.expectRanges(image, 1, 3)
		}
	})
}

// Every replica has the same records, so one that cannot be decoded must cost neither a replica nor a node id.
func TestUndecodableRecordIsNotRepaired(t *testing.T) {
	f := newFixture(t)
	requireNoError(t, f.engine.db.Set(appendRecordKey(nil, columnWrite, []byte("key"), 10), nil, pebble.NoSync))
	f.flushCheckpoint()
	_, cause := f.OpenChecksum(0, 0)(t.Context())
	image := f.memory.CrashClone(vfs.CrashCloneCfg{})
	filesBefore := image.String()
	err := RepairTables(newConfig(image), cause, 0, 0)
	if !errors.Is(cause, ErrCorrupt) || err == nil || errors.Is(err, ErrCorrupt) || image.String() != filesBefore {
		t.Fatalf("cause=%v error=%v files=%s: expected another error than ErrCorrupt, and files=%s", cause, err, image, filesBefore)
	}
}
