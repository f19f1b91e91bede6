package mvcc

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/perkv/perkv/internal/engine"
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// ingestWithValueBlock replaces the versions of key by a table in which all but the newest lie in a value block, which
// Pebble reads only on request of the value. The value block follows the table's single data block.
func (f *fixture) ingestWithValueBlock(key string, commitTimestamps ...kv.Timestamp) (valueBlockOffset int64) {
	e := f.engine
	path := e.config.FS.PathJoin(e.getStagingDirectory(), "values.sst")
	file, err := e.config.FS.Create(path, vfs.WriteCategoryUnspecified)
	requireNoError(f.t, err)
	options := e.db.Options.MakeWriterOptions(0, e.db.TableFormat())
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
	for _, commitTS := range commitTimestamps {
		recordKey := appendRecordKey(nil, columnWrite, []byte(key), commitTS)
		value, closer, err := e.db.Get(recordKey)
		requireNoError(f.t, err)
		requireNoError(f.t, errors.Join(writer.Set(recordKey, value), closer.Close()))
	}
	requireNoError(f.t, writer.Close())

	file, err = e.config.FS.Open(path)
	requireNoError(f.t, err)
	readable, err := sstable.NewSimpleReadable(file)
	requireNoError(f.t, err)
	reader, err := sstable.NewReader(f.t.Context(), readable, e.db.Options.MakeReaderOptions())
	requireNoError(f.t, err)
	layout, err := reader.Layout()
	requireNoError(f.t, errors.Join(err, reader.Close(), e.db.IngestFiles([]string{path})))
	return int64(layout.ValueBlock[0].Offset)
}

func TestEveryReaderReturnsTheErrorOfAFailedBlockRead(t *testing.T) {
	key, errRead := []byte("key"), errors.New("injected read error")
	scanRange := func(f *fixture, isReverse bool) error {
		_, err := f.Scan(&pb.ScanRequest{IsReverse: isReverse}, ReadOptions{ReadTS: 15}, new(ScanPage))
		return err
	}
	for name, readRange := range map[string]func(*fixture) error{
		"point read": func(f *fixture) error {
			_, err := f.GetValues([][]byte{key}, ReadOptions{ReadTS: 15}, new(pb.GetResponse))
			return err
		},
		"forward scan": func(f *fixture) error { return scanRange(f, false) },
		"reverse scan": func(f *fixture) error { return scanRange(f, true) },
		"repeated commit": func(f *fixture) error {
			_, err := f.EvaluateCommit(new(Effects), [][]byte{key}, 9, 10)
			return err
		},
		"checksum": func(f *fixture) error {
			_, err := f.OpenChecksum(0, 0)(f.t.Context())
			return err
		},
		"snapshot": func(f *fixture) error {
			source, err := f.OpenSnapshot(f.getState())
			requireNoError(f.t, err)
			defer source.Close()
			_, err = source.ReadChunk()
			return err
		},
		"measurement": func(f *fixture) error {
			_, err := f.measureVersions(smallVersionCount)
			return err
		},
		"garbage collection": func(f *fixture) error { return f.CollectGarbage(f.t.Context(), 30) },
	} {
		for _, isValueBlock := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/is_value_block=%v", name, isValueBlock), func(t *testing.T) {
				f := newHookedFixture(t)
				f.write(10, newPut(string(key), "old"))
				f.write(20, newPut(string(key), "new"))
				failedOffset := f.ingestWithValueBlock(string(key), 20, 10)
				if !isValueBlock {
					failedOffset = 0
				}
				f.setHook(func(operation errorfs.Op) error {
					if operation.Kind == errorfs.OpFileReadAt && engine.IsTableFile(operation.Path) && operation.Offset == failedOffset {
						return errRead
					}
					return nil
				})
				if err := readRange(f.fixture); !errors.Is(err, errRead) || errors.Is(err, ErrCorrupt) {
					t.Errorf("error is %v: expected only %v", err, errRead)
				}
			})
		}
	}
}
