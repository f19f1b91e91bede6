package client

import (
	"testing"

	"github.com/perkv/perkv/internal/kv"
)

func TestHolderKeepsOpenEntriesAndDropsTheSlotsOfClosedOnes(t *testing.T) {
	const entryCount, openInterval = 100_000, 10_000
	holder := new(snapshotHolder)
	var openEntries []*holdEntry
	for ts := kv.Timestamp(1); ts <= entryCount; ts++ {
		entry := new(holdEntry)
		if holder.addEntry(entry, ts); ts%openInterval == 0 {
			openEntries = append(openEntries, entry)
		} else {
			entry.releaseHold()
		}
	}
	for index := range holder.shards {
		if count, limit := len(holder.shards[index].blocks), 2*len(openEntries)+minPrunedBlockCount; count > limit {
			t.Errorf("shard %d has %d blocks for %d open entries: expected at most %d", index, count, len(openEntries), limit)
		}
	}
	for index, entry := range openEntries {
		isAged := index >= len(openEntries)/2
		if isAged {
			holder.ageEntries()
		}
		if oldestTS, isNeeded := holder.findOldestTimestamp(); oldestTS != entry.ts || isNeeded != isAged {
			t.Errorf("oldest_ts=%d is_needed=%t: expected %d and %t", oldestTS, isNeeded, entry.ts, isAged)
		}
		entry.releaseHold()
	}
	if _, isNeeded := holder.findOldestTimestamp(); isNeeded {
		t.Error("is_needed=true after every entry was released")
	}
}
