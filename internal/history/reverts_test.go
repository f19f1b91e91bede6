package history

import (
	"strings"
	"testing"
)

// The history of newFeedHistory sets "a", "b" and "z" at timestamp 11, deletes "a" at 21, and writes the same value to "b" at 31.
func TestPlantedRevertBugsAreDetected(t *testing.T) {
	for name, test := range map[string]struct {
		record          Record
		expectedMessage string
	}{
		"correct transaction": {Record{Timestamp: 40, Keys: []Key{"z"}}, ""},
		"correct report":      {Record{IsFinal: true, Keys: []Key{"a", "b", "z"}}, ""},
		"later delete":        {Record{Timestamp: 40, Keys: []Key{"a"}}, `overwrites key="a"`},
		"later equal value":   {Record{Timestamp: 40, Keys: []Key{"b"}}, `overwrites key="b"`},
		"omitted key":         {Record{IsFinal: true, Keys: []Key{"a", "b"}}, `omits key="z"`},
	} {
		record := test.record
		record.Kind, record.InvokeTime, record.ReturnTime, record.Scan, record.Revert = KindRevert, 92, 92, &Scan{}, &Revert{AfterTS: 5, UntilTS: 15}
		err := Check(append(newFeedHistory(), record), testOptions).GetError()
		if (err == nil) != (test.expectedMessage == "") || err != nil && !strings.Contains(err.Error(), test.expectedMessage) {
			t.Errorf("%s: the violations are %v: expected %q", name, err, test.expectedMessage)
		}
	}
}

func TestPartialRevertOfATransactionIsDetected(t *testing.T) {
	record := Record{
		Kind: KindRevert, InvokeTime: 92, ReturnTime: 92, Timestamp: 40, Keys: []Key{"z"}, Scan: &Scan{},
		Revert: &Revert{AfterTS: 5, UntilTS: 15, IsAtomic: true},
	}
	if err := Check(append(newFeedHistory(), record), testOptions).GetError(); err == nil || !strings.Contains(err.Error(), "without its key") {
		t.Errorf("the violations are %v: expected one about the keys a and b", err)
	}
}
