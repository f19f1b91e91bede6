package mvcc

import (
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/perkv/perkv/internal/kv"
)

// commitTimeProperty names the block property that holds the interval of the versions' commit times, in milliseconds.
// A table without it passes every filter, and a build without it ignores it, so it is no change of format.
const commitTimeProperty = "perkv.commit_time"

// commitTimeMapper implements sstable.IntervalMapper. It maps a tombstone as the version that it deletes, so a filter
// cannot uncover that version.
type commitTimeMapper struct{}

func (commitTimeMapper) MapPointKey(key sstable.InternalKey, _ []byte) (sstable.BlockInterval, error) {
	if getPrefixSize(key.UserKey) == len(key.UserKey) || key.UserKey[0] != columnWrite {
		return sstable.BlockInterval{}, nil
	}
	_, commitTS := splitRecordKey(key.UserKey)
	return sstable.BlockInterval{Lower: commitTS >> kv.LogicalBits, Upper: commitTS>>kv.LogicalBits + 1}, nil
}

func (commitTimeMapper) MapRangeKeys(sstable.Span) (sstable.BlockInterval, error) {
	return sstable.BlockInterval{}, nil
}

func newCommitTimeCollector() pebble.BlockPropertyCollector {
	return sstable.NewBlockIntervalCollector(commitTimeProperty, commitTimeMapper{}, nil)
}

// newCommitTimeFilters skips the tables and blocks that have no version in (afterTS, untilTS].
func newCommitTimeFilters(afterTS, untilTS kv.Timestamp) []pebble.BlockPropertyFilter {
	return []pebble.BlockPropertyFilter{
		sstable.NewBlockIntervalFilter(commitTimeProperty, afterTS>>kv.LogicalBits, untilTS>>kv.LogicalBits+1, nil),
	}
}
