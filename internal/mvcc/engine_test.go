package mvcc

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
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
