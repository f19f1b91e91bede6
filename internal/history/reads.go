package history

import (
	"fmt"
	"slices"
)

// checkReads compares every successful read with the committed versions at its timestamp.
func (c *checker) checkReads() {
	for _, read := range slices.Concat(c.records[KindRead], c.feedReads) {
		if read.Error != "" {
			continue
		}
		if read.Kind == KindRead {
			c.result.ReadCount++
		}
		if read.Scan != nil && !c.checkScanOrder(read) {
			continue
		}
		values := make(map[Key]Value, len(read.Rows))
		for _, row := range read.Rows {
			values[row.Key] = row.Value
		}
		for _, key := range c.listCoveredKeys(read) {
			c.checkValue(read, key, values[key])
		}
		for _, row := range read.Rows {
			if read.Scan == nil && !slices.Contains(read.Keys, row.Key) {
				c.reportViolation(PromiseSnapshot, "%s returned key=%q, which was not requested", describeRead(read), row.Key)
			} else if read.Scan != nil && c.keys[row.Key] == nil {
				c.checkValue(read, row.Key, row.Value)
			}
		}
		// A buffered write is in no KindTransaction record if its transaction was never sent.
		for _, operation := range read.Operations {
			if read.Scan != nil && c.keys[operation.Key] == nil && getScannedSpan(read).containsKey(operation.Key) {
				c.checkValue(read, operation.Key, values[operation.Key])
			}
		}
	}
}

func describeRead(read *Record) string {
	kind := "get"
	if read.Scan != nil {
		kind = fmt.Sprintf("scan %+v", *read.Scan)
	}
	if read.Kind == KindChanges {
		kind = "the change feed's " + kind
	}
	return fmt.Sprintf("%s at ts=%d (invoke=%d return=%d)", kind, read.Timestamp, read.InvokeTime, read.ReturnTime)
}

func (c *checker) checkScanOrder(read *Record) bool {
	scan := read.Scan
	for index, row := range read.Rows {
		previousKey := read.Rows[max(index-1, 0)].Key
		isOrdered := index == 0 || !scan.IsReverse && previousKey < row.Key || scan.IsReverse && previousKey > row.Key
		if !isOrdered || !scan.containsKey(row.Key) || scan.Limit > 0 && index >= scan.Limit {
			c.reportViolation(PromiseSnapshot,
				"%s returned key=%q at index=%d: out of order, outside the span or over the limit",
				describeRead(read), row.Key, index)
			return false
		}
	}
	return true
}

// getScannedSpan returns the part of a scan's span that precedes its limit.
func getScannedSpan(read *Record) Scan {
	span := *read.Scan
	switch {
	case span.Limit == 0 || len(read.Rows) < span.Limit:
	case span.IsReverse:
		span.StartKey = read.Rows[len(read.Rows)-1].Key
	default:
		span.EndKey = read.Rows[len(read.Rows)-1].Key + "\x00"
	}
	return span
}

// listCoveredKeys returns the keys of a get, or the keys of recorded writes that a scan passed.
func (c *checker) listCoveredKeys(read *Record) []Key {
	if read.Scan == nil {
		return read.Keys
	}
	span, keys := getScannedSpan(read), c.sortedKeys
	if span.EndKey != "" {
		endIndex, _ := slices.BinarySearch(keys, span.EndKey)
		keys = keys[:endIndex]
	}
	startIndex, _ := slices.BinarySearch(keys, span.StartKey)
	return keys[startIndex:]
}

// findBufferedValue returns what the reading transaction itself had written to key.
func findBufferedValue(read *Record, key Key) (value Value, isBuffered bool) {
	for _, operation := range read.Operations {
		if operation.Key == key && operation.isWrite() {
			value, isBuffered = operation.Value, true
		}
	}
	return value, isBuffered
}

func (c *checker) checkValue(read *Record, key Key, actual Value) {
	history := c.keys[key]
	expected, source := Value{}, "no write"
	if buffered, isBuffered := findBufferedValue(read, key); isBuffered {
		expected, source = buffered, "its own transaction"
	} else if history != nil {
		version := history.getVersion(read.Timestamp)
		if version.isUnknown {
			c.result.UncheckedKeyCount++
			return
		}
		if !actual.IsPresent {
			c.checkAbsence(read, key, version)
		}
		expected = version.value
		for _, w := range history.listUnresolvedWrites(version, read.Timestamp) {
			if w.operation.Value == actual {
				expected = actual
			}
		}
		if expected != actual && version.writer != nil {
			source = version.writer.String()
		}
	}
	c.result.CheckedKeyCount++
	if expected == actual {
		return
	}
	promise, origin := PromiseSnapshot, ""
	if read.IsFinal {
		promise = PromiseDurability
	}
	if history != nil && actual.IsPresent && c.result.ViolationCount < maxViolationCount {
		index := slices.IndexFunc(history.writes, func(w keyWrite) bool { return w.operation.Value == actual })
		if index >= 0 {
			origin = " from " + history.writes[index].String()
			if history.writes[index].status == StatusAborted {
				promise = PromiseSingleOutcome
			}
		}
	}
	c.reportViolation(promise, "%s returned key=%q as %v%s, expected %v from %s",
		describeRead(read), key, actual, origin, expected, source)
}

// checkFinalCoverage verifies that the final reads can detect the loss of any committed write.
func (c *checker) checkFinalCoverage() {
	if c.options.EndsWithDataLoss {
		return
	}
	finalTimestamps := map[Key]uint64{}
	for _, read := range c.records[KindRead] {
		if read.IsFinal && read.Error == "" {
			for _, key := range c.listCoveredKeys(read) {
				finalTimestamps[key] = max(finalTimestamps[key], read.Timestamp)
			}
		}
	}
	for _, key := range c.sortedKeys {
		versions := c.keys[key].versions
		if newest := versions[len(versions)-1]; newest.commitTS > finalTimestamps[key] {
			c.reportViolation(WellFormedHistory, "no final read covers key=%q, which was written by %v", key, newest.writer)
			return
		}
	}
}
