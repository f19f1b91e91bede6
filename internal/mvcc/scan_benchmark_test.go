package mvcc

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/engine"
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// BenchmarkFullScan reports the time for a short row of a table that was written in order, before and after its flush.
func BenchmarkFullScan(b *testing.B) {
	const rowCount, chunkSize = 500_000, 4000
	f := newFixtureWithConfig(b, Config{Config: engine.Config{FS: vfs.Default, Directory: b.TempDir(), MemoryLimit: 2 << 30}})
	for first := 0; first < rowCount; first += chunkSize {
		mutations := make([]*pb.Mutation, chunkSize)
		for index := range mutations {
			mutations[index] = newPut(fmt.Sprintf("scan/\x00\x00\x00%06d", first+index), "12345678")
		}
		f.write(kv.Timestamp(first+2), mutations...)
	}
	for _, source := range []string{"memtable", "table"} {
		for _, isReverse := range []bool{false, true} {
			b.Run(fmt.Sprintf("%s/reverse=%t", source, isReverse), func(b *testing.B) {
				request, page := &pb.ScanRequest{IsReverse: isReverse}, new(ScanPage)
				for count := 0; count < b.N; count += len(page.Keys) {
					_, err := f.Scan(request, ReadOptions{ReadTS: maxTimestamp}, page)
					if requireNoError(b, err); isReverse {
						request.EndKey = append([]byte(nil), page.ResumeKey...)
					} else {
						request.StartKey = page.ResumeKey
					}
				}
			})
		}
		requireNoError(b, f.engine.Flush())
	}
}
