package mvcc

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/engine"
	"github.com/perkv/perkv/internal/fsutil"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

const (
	footerSize            = 53
	footerVersionDistance = 12 // From the end of a table.
)

// The data block of this table is as long as its index block, and its value is a valid block handle. So one byte can make the footer
// select the data block as an index that Pebble accepts.
func TestEveryValueOfEveryFooterByteIsHarmlessOrDetected(t *testing.T) {
	const blockSize, indexOffsetByte = 29, 4
	e, table, value := newFixture(t).engine, new(memoryTable), []byte{blockSize}
	table.writer = e.newTableWriter(table)
	requireNoError(t, errors.Join(table.writer.Set(appendRecordKey(nil, columnData, []byte("k"), 1), value), table.closeWriter()))
	for index := range footerSize {
		for mask := 1; mask < 256; mask++ {
			content, values := slices.Clone(table.data), [][]byte{}
			content[len(content)-footerSize+index] ^= byte(mask)
			err := e.visitTable(content, func(_, value []byte) error {
				values = append(values, slices.Clone(value))
				return nil
			})
			isHarmless := err == nil && index != indexOffsetByte && slices.EqualFunc(values, [][]byte{value}, bytes.Equal)
			if !isHarmless && !errors.Is(err, ErrCorrupt) {
				t.Fatalf("footer byte %d with mask=%#x: values=%q error=%v: expected %q or ErrCorrupt", index, mask, values, err, value)
			}
		}
	}
}

func TestEveryCorruptByteOfASmallEngineIsRepairedOrRefused(t *testing.T) {
	testtier.RequireIntegration(t)
	for bitIndex := range 8 {
		t.Run(fmt.Sprint(bitIndex), func(t *testing.T) {
			t.Parallel()
			corruptEveryEighthByte(t, bitIndex)
		})
	}
}

// corruptEveryEighthByte flips the bit with bitIndex in the bytes of each file at that offset modulo 8, one at a time. It also sets the version
// in a table's footer to 5 and to 2.
func corruptEveryEighthByte(t *testing.T, bitIndex int) {
	synctest.Test(t, func(t *testing.T) {
		r := newRepairFixtureWithKeys(t, 2)
		names, err := r.disk.List("engine")
		requireNoError(t, err)
		for _, name := range names {
			path := "engine/" + name
			info, err := r.disk.Stat(path)
			if requireNoError(t, err); info.IsDir() || strings.HasPrefix(name, "OPTIONS-") { // The engine never reads the options.
				continue
			}
			original, err := fsutil.ReadOptionalFile(r.disk, path)
			requireNoError(t, err)
			for offset := bitIndex; offset < len(original); offset += 8 {
				masks := []byte{1 << bitIndex}
				if offset == len(original)-footerVersionDistance {
					masks = append(masks, 1, 6)
				}
				for _, mask := range masks {
					image, content := r.disk.CrashClone(vfs.CrashCloneCfg{}), slices.Clone(original)
					content[offset] ^= mask
					requireNoError(t, new(newConfig(image)).replaceFile(path, content))
					if engine.IsTableFile(name) {
						r.repairAndVerify(image)
					} else if _, err := r.openAndVerify(image); err != nil && !errors.Is(err, ErrCorrupt) {
						t.Fatalf("%s with mask=%#x at offset=%d has the error %v: expected none or ErrCorrupt", name, mask, offset, err)
					}
				}
			}
		}
	})
}
