package mvcc

import (
	"fmt"

	"github.com/perkv/perkv/internal/engine"
)

// verifySkippedSpans panics if a scan without empty spans would find a row in skipped. It ignores the keys that were
// written during the scan, which a scan need not see, and those that have left the range.
func (s *scanner) verifySkippedSpans(r *Range, skipped []keyBounds) error {
	for _, bounds := range skipped {
		s.iterator.SetBounds(bounds.lower, bounds.upper)
		for s.iterator.First(); s.iterator.Valid(); {
			prefix, commitTS := splitRecordKey(s.iterator.Key())
			if commitTS > s.readTS {
				s.iterator.Next()
				continue
			}
			var record commitRecord
			if err := record.load(s.iterator, commitTS); err != nil {
				return err
			}
			if key := appendUserKey(nil, prefix); record.hasValue() && !r.emptySpans.isWritten(&s.state.scan, prefix) && containsKey(r.loadSpan(), key) {
				panic(fmt.Sprintf("range %d: a scan at read_ts=%d skips the empty span [%q, %q), but key=%q has a value at commit_ts=%d",
					r.getRangeID(), s.readTS, bounds.lower, bounds.upper, key, commitTS))
			}
			s.iterator.NextPrefix()
		}
		if err := s.iterator.Error(); err != nil {
			return engine.ClassifyError(err)
		}
	}
	return nil
}
