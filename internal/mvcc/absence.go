package mvcc

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/perkv/perkv/internal/engine"
)

// absenceProbe proves that inserted keys have no version, without a seek in the memtables. The keys of one prewrite share its iterator.
type absenceProbe struct {
	tables *pebble.Iterator
	// generations was current when tables was created. A key that it lacks had been flushed before, so tables shows its versions.
	generations *filterGenerations
}

// hasNoVersion reports whether key is certain to have no record in columnWrite. The caller holds the latch of key.
func (p *pointReader) hasNoVersion(key []byte) (bool, error) {
	probe, generations := &p.absence, p.engine.memTableFilter.generations.Load()
	p.key = appendPrefix(p.key[:0], columnWrite, key)
	if generations.mayContain(p.key) {
		return false, nil
	}
	if probe.generations != generations {
		probe.closeIterator()
		tables, err := p.engine.db.NewIter(&pebble.IterOptions{UseL6Filters: true, OnlyReadGuaranteedDurable: true})
		if err != nil {
			return false, engine.ClassifyError(err)
		}
		probe.tables, probe.generations = tables, generations
	}
	p.key = appendSuffix(p.key, maxTimestamp)
	if probe.tables.SeekPrefixGE(p.key) {
		return false, nil
	}
	err := engine.ClassifyError(probe.tables.Error())
	return err == nil, err
}

func (a *absenceProbe) closeIterator() {
	if a.tables != nil {
		_ = a.tables.Close() // Each lookup has returned its own error.
		*a = absenceProbe{}
	}
}
