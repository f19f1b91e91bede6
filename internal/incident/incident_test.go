package incident

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

type memoryFiles struct {
	content    []byte
	writeError error
}

func (f *memoryFiles) ReadFile(string) ([]byte, error) {
	if f.content == nil {
		return nil, fs.ErrNotExist
	}
	return f.content, nil
}

func (f *memoryFiles) WriteFile(_ string, content []byte) error {
	if f.writeError == nil {
		f.content = append([]byte{}, content...)
	}
	return f.writeError
}

func openTestOutbox(files *memoryFiles, isActive bool) *Outbox {
	return OpenOutbox(files, func() bool { return isActive }, slog.New(slog.DiscardHandler))
}

func newTestReport(identity uint64) *pb.IncidentReport {
	return &pb.IncidentReport{Incident: NewIncident(pb.IncidentKind_INCIDENT_KIND_PEER_LOST, 4, time.Now(), identity)}
}

func addTestReport(t *testing.T, outbox *Outbox, identity uint64) {
	t.Helper()
	if err := outbox.AddReport(newTestReport(identity)); err != nil {
		t.Fatal(err)
	}
}

// collectIncidents runs the delivery of outbox for a minute of virtual time. Its first call fails.
func collectIncidents(t *testing.T, outbox *Outbox) (delivered []*pb.Incident) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	callCount := 0
	outbox.DeliverReports(ctx, func(_ context.Context, report *pb.IncidentReport) error {
		if callCount++; callCount == 1 {
			return errors.New("meta has no leader")
		}
		delivered = append(delivered, report.Incident)
		return nil
	})
	return delivered
}

func TestOutboxIsDurableBoundedAndFreeOfDuplicates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := &memoryFiles{}
		for identity := range uint64(MaxCount + 2) {
			addTestReport(t, openTestOutbox(files, true), identity)
			addTestReport(t, openTestOutbox(files, true), 0)
		}
		delivered := collectIncidents(t, openTestOutbox(files, true))
		if len(delivered) != MaxCount || delivered[MaxCount-1].OmittedIncidentCount != 2 {
			t.Fatalf("delivered=%v: expected %d incidents, and two more counted in the last", delivered, MaxCount)
		}
		if repeated := collectIncidents(t, openTestOutbox(files, true)); len(repeated) > 0 {
			t.Errorf("delivered=%v after a restart: expected none", repeated)
		}
	})
}

func TestOutboxRejectsAReportThatItCannotSave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := &memoryFiles{writeError: errors.New("disk is full")}
		outbox := openTestOutbox(files, true)
		if err := outbox.AddReport(newTestReport(1)); !errors.Is(err, files.writeError) {
			t.Fatalf("error=%v: expected %v", err, files.writeError)
		}
		files.writeError = nil
		addTestReport(t, outbox, 1)
		if delivered := collectIncidents(t, openTestOutbox(files, true)); len(delivered) != 1 {
			t.Errorf("delivered=%v: expected the repeated report", delivered)
		}
	})
}

func TestInactiveOutboxWritesAndSendsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := &memoryFiles{}
		outbox := openTestOutbox(files, false)
		addTestReport(t, outbox, 1)
		if delivered := collectIncidents(t, outbox); len(delivered) > 0 || files.content != nil {
			t.Errorf("delivered=%v content=%q: expected neither", delivered, files.content)
		}
	})
}

func TestRangesAreBoundedAndTheirSpansOnlyWiden(t *testing.T) {
	long := strings.Repeat("k", maxBoundSize-1)
	for endKey, expectedEndKey := range map[string]string{
		"":                                     "",
		long + "a":                             long + "a",
		long + "ab":                            long + "b",
		long + "\xffb":                         long[1:] + "l",
		strings.Repeat("\xff", maxBoundSize+1): "",
	} {
		recorded := &pb.Incident{}
		for range maxRangeCount + 3 {
			AddRange(recorded, &pb.AffectedRange{Span: &pb.KeySpan{StartKey: []byte(long + "00"), EndKey: []byte(endKey)}})
		}
		if span := recorded.Ranges[0].Span; !bytes.Equal(span.StartKey, []byte(long+"0")) || string(span.EndKey) != expectedEndKey {
			t.Errorf("end_key=%q gives span={%v}: expected end_key=%q", endKey, span, expectedEndKey)
		}
		if len(recorded.Ranges) != maxRangeCount || recorded.OmittedRangeCount != 3 {
			t.Errorf("range_count=%d omitted_range_count=%d: expected %d and 3", len(recorded.Ranges), recorded.OmittedRangeCount, maxRangeCount)
		}
	}
}
