package audit

import "testing"

func TestPartialWriteMustBeInTheRecoveryReport(t *testing.T) {
	write := recoveryWrite{keys: [][]byte{[]byte("secondary"), []byte("lost"), []byte("primary")}}
	rows := map[string][]byte{"secondary": nil, "primary": nil}
	for listedKey, isAccepted := range map[string]bool{"primary": true, "secondary": true, "lost": false, "other": false} {
		a := &Audit{recorder: recorder{counts: map[string]int{}}}
		report := &recoveryReport{Unverified: []reportedTransaction{{CommittedKeys: []string{listedKey}}}}
		if err := a.checkRecoveryWrite(write, rows, report); (err == nil) != isAccepted {
			t.Errorf("committed_keys=[%s] gives error=%v: expected is_accepted=%t", listedKey, err, isAccepted)
		}
	}
}
