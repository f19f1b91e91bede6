package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/perkv/perkv/internal/feed"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/objectstore"
)

// A log object is a header line, one change block of package kv in commit order, compressed with S2, and the SHA-256 of both.
// Its name is log/HOUR/UNTIL-AFTER-CLUSTER.log, so the names ascend with the ends of the intervals.
const (
	logDirectory = "log/"
	logSuffix    = ".log"
	hourLayout   = "2006-01-02T15/"
	// maxLogBlockSize exceeds targetBlockSize by the largest batch of the feed. A TiKV transaction has no limit of its own.
	maxLogBlockSize = targetBlockSize + feed.MaxBatchSize
)

// logEntry names the log object with the changes in (afterTS, untilTS].
type logEntry struct{ afterTS, untilTS kv.Timestamp }

func formatHour(ts kv.Timestamp) string { return kv.GetTime(ts).UTC().Format(hourLayout) }

func (e logEntry) formatName(clusterID string) string {
	return fmt.Sprintf("%s%s%020d-%020d-%s%s", logDirectory, formatHour(e.untilTS), e.untilTS, e.afterTS, clusterID, logSuffix)
}

// parseLogName rejects a temporary file, and an object of another cluster.
func parseLogName(name, clusterID string) (entry logEntry, isValid bool) {
	interval, hasSuffix := strings.CutSuffix(name, "-"+clusterID+logSuffix)
	until, after, _ := strings.Cut(interval, "-")
	untilTS, untilErr := strconv.ParseUint(until, 10, 64)
	afterTS, afterErr := strconv.ParseUint(after, 10, 64)
	return logEntry{afterTS, untilTS}, hasSuffix && untilErr == nil && afterErr == nil && afterTS < untilTS
}

func (e logEntry) appendHeader(buffer []byte, clusterID string) []byte {
	return fmt.Appendf(buffer, "perkv log format_version=%d cluster_id=%s after=%d until=%d\n", FormatVersion, clusterID, e.afterTS, e.untilTS)
}

// encodeObject returns the content of the object with the changes of block. It reuses the memory of buffer.
func (e logEntry) encodeObject(buffer []byte, clusterID string, block []byte) []byte {
	header := slices.Grow(e.appendHeader(buffer[:0], clusterID), s2.MaxEncodedLen(len(block))+sha256.Size)
	content := header[:len(header)+len(s2.Encode(header[len(header):cap(header)], block))]
	checksum := sha256.Sum256(content)
	return append(content, checksum[:]...)
}

// logBlock is a valid change block.
type logBlock struct {
	encoded       []byte
	changeCount   int
	dataSize      int64       // Of the keys and values.
	markerChanges []kv.Change // Those of MarkerKey.
}

func (b logBlock) listChanges() []kv.Change {
	changes, remainder := make([]kv.Change, b.changeCount), b.encoded
	for index := range changes {
		remainder, _ = kv.CutChange(remainder, &changes[index])
	}
	return changes
}

// decodeObject verifies content, and returns its changes.
func (e logEntry) decodeObject(content []byte, clusterID string) (block logBlock, err error) {
	checkedSize := max(len(content)-sha256.Size, 0)
	if checksum := sha256.Sum256(content[:checkedSize]); !bytes.Equal(checksum[:], content[checkedSize:]) {
		return block, errors.New("it does not match its checksum")
	}
	compressed, hasHeader := bytes.CutPrefix(content[:checkedSize], e.appendHeader(nil, clusterID))
	if size, err := s2.DecodedLen(compressed); !hasHeader || err != nil || size > maxLogBlockSize {
		return block, errors.New("the header differs from the name, or the block size is invalid")
	}
	encoded, err := s2.Decode(nil, compressed)
	if err != nil {
		return block, err
	}
	return e.validateBlock(encoded)
}

// validateBlock checks the changes in encoded. The writer calls it too, so that it stores nothing that the reader rejects.
func (e logEntry) validateBlock(encoded []byte) (block logBlock, err error) {
	if len(encoded) > maxLogBlockSize {
		return block, fmt.Errorf("the block has %d bytes: expected at most %d", len(encoded), maxLogBlockSize)
	}
	block.encoded = encoded
	for unread, minCommitTS := encoded, e.afterTS+1; len(unread) > 0; block.changeCount++ {
		var change kv.Change
		remainder, isValid := kv.CutChange(unread, &change)
		if !isValid || change.CommitTS < minCommitTS || change.CommitTS > e.untilTS || kv.ValidateRow(nil, change.Key, change.Value) != nil {
			return block, fmt.Errorf("change %d is invalid or out of order", block.changeCount)
		}
		if kv.IsRestoreMarker(change.Key) {
			block.markerChanges = append(block.markerChanges, change)
		}
		unread, minCommitTS, block.dataSize = remainder, change.CommitTS, block.dataSize+int64(len(change.Key)+len(change.Value))
	}
	return block, nil
}

func (c *catalog) readLogBlock(ctx context.Context, entry logEntry) (logBlock, error) {
	name := entry.formatName(c.ClusterID)
	content, err := c.getObject(ctx, name, int64(s2.MaxEncodedLen(maxLogBlockSize))+maxDescriptorSize, nil)
	if err != nil {
		return logBlock{}, err
	}
	block, err := entry.decodeObject(content, c.ClusterID)
	if err != nil {
		return logBlock{}, fmt.Errorf("%w: %s: %w", ErrDamaged, objectstore.FormatLocation(c.Store, name), err)
	}
	return block, nil
}

// logChain is the part of the log that continues from one timestamp without a gap.
type logChain struct {
	entries []logEntry   // Each starts at or before the end of the previous one, and ends later.
	endTS   kv.Timestamp // The start of the chain if it has no entry.
	lastTS  kv.Timestamp // The end of the last listed object, or the recorded end. It exceeds endTS if a gap follows the chain.
	// gapEndTS is the earliest start of a listed object after the gap, or 0.
	gapEndTS       kv.Timestamp
	hasRecordedEnd bool // The end record, and not only a listing, bounds lastTS.
}

func (c *logChain) hasGap() bool { return c.lastTS > c.endTS }

// addEntry takes the entries in the order of their ends.
func (c *logChain) addEntry(entry logEntry) {
	c.lastTS = max(c.lastTS, entry.untilTS)
	if entry.afterTS > c.endTS {
		c.gapEndTS = min(cmp.Or(c.gapEndTS, entry.afterTS), entry.afterTS)
	} else if entry.untilTS > c.endTS {
		c.entries, c.endTS, c.gapEndTS = append(c.entries, entry), entry.untilTS, 0
	}
}

// dropRedundantEntries keeps, from the newest entry backwards, the earliest one that reaches the start of its successor. A late
// object of a replaced uploader is thereby unused, which matters if it has commits that a recovery has since given up.
func (c *logChain) dropRedundantEntries(startTS kv.Timestamp) {
	var kept []logEntry
	for neededTS := c.endTS; neededTS > startTS; neededTS = kept[len(kept)-1].afterTS {
		index, _ := slices.BinarySearchFunc(c.entries, neededTS, func(entry logEntry, ts kv.Timestamp) int { return cmp.Compare(entry.untilTS, ts) })
		kept = append(kept, c.entries[index])
	}
	slices.Reverse(kept)
	c.entries = kept
}

// listChain returns the chain from afterTS to untilTS, or to its end if that is earlier or untilTS is 0. With an untilTS of 0, a
// chain without a gap is the whole log.
func (c *catalog) listChain(ctx context.Context, afterTS, untilTS kv.Timestamp) (*logChain, error) {
	if untilTS == 0 {
		return c.listWholeChain(ctx, afterTS)
	}
	chain := &logChain{endTS: afterTS, lastTS: afterTS}
	return chain, c.completeChain(ctx, chain, untilTS)
}

func (c *catalog) completeChain(ctx context.Context, chain *logChain, untilTS kv.Timestamp) error {
	defer chain.dropRedundantEntries(chain.endTS)
	if err := c.extendChain(ctx, chain, untilTS); err != nil || !chain.hasGap() {
		return err
	}
	// A listing is not atomic, so it can miss an object that was written before one that it shows. The next one cannot.
	lastTS := chain.lastTS
	err := c.extendChain(ctx, chain, untilTS)
	if chain.endTS >= lastTS {
		chain.lastTS = chain.endTS
	}
	return err
}

func (c *catalog) extendChain(ctx context.Context, chain *logChain, untilTS kv.Timestamp) error {
	afterTS := chain.endTS
	hours, err := c.listHours(ctx, formatHour(afterTS))
	if err != nil {
		return err
	}
	// The hour of afterTS is listed even if the listing of the hours omits it.
	for _, hour := range slices.Compact(append([]string{formatHour(afterTS)}, hours...)) {
		names, err := c.listDirectory(ctx, logDirectory+hour, fmt.Sprintf("%020d", afterTS+1))
		if err != nil {
			return err
		}
		for _, name := range names {
			if untilTS != 0 && chain.endTS >= untilTS {
				return nil
			}
			if entry, isValid := parseLogName(name, c.ClusterID); isValid {
				chain.addEntry(entry)
			}
		}
	}
	return nil
}

// findLogEnd returns the end of the newest log object, or minTS if that is later.
func (c *catalog) findLogEnd(ctx context.Context, minTS kv.Timestamp) (kv.Timestamp, error) {
	hours, err := c.listHours(ctx, formatHour(minTS))
	for _, hour := range slices.Backward(hours) {
		if endTS, err := c.findHourEnd(ctx, hour); err != nil || endTS != 0 {
			return max(endTS, minTS), err
		}
	}
	return minTS, err
}

// findHourEnd returns the end of the newest log object in the directory hour, or 0.
func (c *catalog) findHourEnd(ctx context.Context, hour string) (kv.Timestamp, error) {
	names, err := c.listDirectory(ctx, logDirectory+hour, "")
	for _, name := range slices.Backward(names) {
		if entry, isValid := parseLogName(name, c.ClusterID); isValid {
			return entry.untilTS, err
		}
	}
	return 0, err
}

// listHours returns the directories of the log from firstHour on.
func (c *catalog) listHours(ctx context.Context, firstHour string) ([]string, error) {
	names, err := c.listDirectory(ctx, logDirectory, strings.TrimSuffix(firstHour, "/"))
	return slices.DeleteFunc(names, func(name string) bool {
		_, err := time.Parse(hourLayout, name)
		return err != nil
	}), err
}
