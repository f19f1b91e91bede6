package main

import (
	"testing"

	"github.com/perkv/perkv/internal/recovery"
)

func TestRecoveryWithoutASnapshotOrCompleteListsIsANegativeAnswer(t *testing.T) {
	truncated := recovery.Audit{IsAuditTruncated: true}
	if err := checkRecoveryReport(&recovery.Report{Audit: truncated}); err == nil || getExitCode(err) != exitCodeNegativeAnswer {
		t.Errorf("the error is %v: expected a negative answer", err)
	}
	for _, report := range []*recovery.Report{{}, {CompleteTS: 1, Audit: truncated}} {
		if err := checkRecoveryReport(report); err != nil {
			t.Errorf("report=%+v has the error %v: expected none", report, err)
		}
	}
}
