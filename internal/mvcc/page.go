package mvcc

import (
	"sync"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A page beyond either bound is long. Many short scans run at once, and each must not retain the memory of a long one.
const (
	maxShortPageRowCount = 512
	maxShortPageSize     = 32 << 10
)

var longPagePool sync.Pool // Of *ScanPage.

// ScanPage is a response and the memory of its rows. A long scan would otherwise allocate several megabytes for each
// page, and start a garbage collection every few hundred milliseconds.
type ScanPage struct {
	pb.ScanResponse
	arena byteArena
}

// ReleaseRows empties p. A later scan overwrites the bytes of its rows.
func (p *ScanPage) ReleaseRows() {
	if p.removeRows(); p.isLong() {
		long := new(ScanPage)
		long.takeMemory(p)
		longPagePool.Put(long)
	}
}

// prepareRows empties p for request.
func (p *ScanPage) prepareRows(request *pb.ScanRequest) {
	if p.removeRows(); request.IsBackground && !p.isLong() {
		if long, isFound := longPagePool.Get().(*ScanPage); isFound {
			p.takeMemory(long)
		}
	}
}

func (p *ScanPage) removeRows() {
	clear(p.Keys)
	clear(p.Values)
	p.Keys, p.Values, p.HasMore, p.ResumeKey = p.Keys[:0], p.Values[:0], false, nil
	p.IsUnconfirmed, p.VoterList = false, nil
	p.arena.reuseMemory()
}

func (p *ScanPage) isLong() bool {
	return cap(p.Keys) > maxShortPageRowCount || cap(p.arena.block) > maxShortPageSize
}

// takeMemory moves the memory of source to p. Both are empty.
func (p *ScanPage) takeMemory(source *ScanPage) {
	p.Keys, p.Values, p.arena = source.Keys, source.Values, source.arena
	source.Keys, source.Values, source.arena = nil, nil, byteArena{}
}
