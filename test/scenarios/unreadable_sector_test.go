package scenarios

import (
	"bytes"
	"errors"
	"path"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
)

// badSectorFS fails with EIO each read that returns marker from a file with extension.
type badSectorFS struct {
	vfs.FS
	extension string
	marker    []byte
}

func (b badSectorFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := b.FS.Open(name, options...)
	if err != nil || path.Ext(name) != b.extension {
		return file, err
	}
	return badSectorFile{file, b.marker}, nil
}

type badSectorFile struct {
	vfs.File
	marker []byte
}

func (b badSectorFile) Read(buffer []byte) (int, error) {
	if size, err := b.File.Read(buffer); !bytes.Contains(buffer[:size], b.marker) {
		return size, err
	}
	return 0, syscall.EIO
}

func (b badSectorFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if size, err := b.File.ReadAt(buffer, offset); !bytes.Contains(buffer[:size], b.marker) {
		return size, err
	}
	return 0, syscall.EIO
}

func TestUnreadableSectorsOnTwoStoresCostNoRange(t *testing.T) {
	t.Parallel()
	for _, extension := range []string{".sst", ".wal"} {
		t.Run(extension, func(t *testing.T) {
			var markers sync.Map
			wrapDisk := func(n *testcluster.Node, config *node.Config) {
				if marker, isFound := markers.Load(n); isFound {
					config.FS = badSectorFS{config.FS, extension, marker.([]byte)}
				}
			}
			scenario.Run(t, testcluster.Config{StoreCount: 3, ConfigureNode: wrapDisk}, func(s *scenario.Scenario) {
				values, stores := writeRandomValues(s), s.ListStores()
				for index, key := range []string{"a2", "c2"} {
					s.Require(stores[index].Stop())
					flipBitInFiles(s, stores[index], extension, values[key]) // A later copy of the value is readable.
					markers.Store(stores[index], append([]byte{values[key][100] ^ 1}, values[key][101:108]...))
				}
				s.Require(errors.Join(stores[0].Start(), stores[1].Start()))
				waitForConsistentRanges(s)
				if logs := s.GetLogs(1 << 20); !strings.Contains(logs, syscall.EIO.Error()) || strings.Contains(logs, "under a new") {
					s.T.Fatal("expected a report of EIO, and no retired id")
				}
			})
		})
	}
}
