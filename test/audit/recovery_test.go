package audit

import (
	"encoding/json"
	"testing"
)

func TestDamagedWriteMustBeInTheRecoveryReport(t *testing.T) {
	keys, rows := [][]byte{[]byte("secondary"), []byte("lost"), []byte("primary")}, map[string][]byte{"secondary": nil, "primary": nil}
	const span, both = `"ranges": [{"start_key": "lost", "end_key": "lost\\x00", "complete_ts": "5"}]`, `[{"committed_keys": ["primary", "secondary"]}]`
	for _, test := range []struct {
		write      RecoveryWrite
		fields     string
		isAccepted bool
	}{
		{RecoveryWrite{Keys: keys}, `"unverified_transactions": ` + both, true},
		{RecoveryWrite{Keys: keys}, `"unverified_transactions": [{"committed_keys": ["primary"]}]`, false},
		{RecoveryWrite{Keys: keys}, `"unconfirmed_transactions": ` + both, false},
		{RecoveryWrite{Keys: keys, CommitTS: 6}, span + `, "incomplete_transactions": ` + both, true},
		{RecoveryWrite{Keys: keys, CommitTS: 5}, span + `, "incomplete_transactions": ` + both, false},
		{RecoveryWrite{Keys: keys, CommitTS: 6}, `"incomplete_transactions": ` + both, false},
		{RecoveryWrite{Keys: keys, CommitTS: 6}, span + `, "incomplete_transactions": [{"commit_ts": "6", "committed_key_count": 20}]`, true},
		{RecoveryWrite{Keys: keys, CommitTS: 7}, span + `, "incomplete_transactions": [{"commit_ts": "6", "committed_key_count": 20}]`, false},
		{RecoveryWrite{Keys: keys[:1], IsFailed: true}, `"unconfirmed_transactions": ` + both, true},
		{RecoveryWrite{Keys: keys[:1], IsFailed: true}, `"unverified_transactions": ` + both, false},
	} {
		var report RecoveryReport
		if err := json.Unmarshal([]byte("{"+test.fields+"}"), &report); err != nil {
			t.Fatal(err)
		}
		if _, err := report.CheckWrite(test.write, rows); (err == nil) != test.isAccepted {
			t.Errorf("write=%+v report={%s} gives error=%v: expected is_accepted=%t", test.write, test.fields, err, test.isAccepted)
		}
	}
}
