package mvcc

import "testing"

func TestAbsenceProbeSeesVersionsThatAreFlushedBetweenItsLookups(t *testing.T) {
	f := newFixture(t)
	reader := f.engine.acquireReader()
	defer reader.release()
	expectAbsence := func(key string, expected bool) {
		t.Helper()
		if isAbsent, err := reader.hasNoVersion([]byte(key)); err != nil || isAbsent != expected {
			t.Fatalf("key=%q has is_absent=%t err=%v: expected %t", key, isAbsent, err, expected)
		}
	}
	expectAbsence("key", true)
	f.write(10, newPut("key", "value"))
	expectAbsence("key", false)
	f.flushTwice()
	f.expectFiltered("key", true)
	expectAbsence("key", false)
	expectAbsence("other", true)
}
