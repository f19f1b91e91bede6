package revert

import (
	"context"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/meta"
)

// A window in relative times moves with each run, and would soon cover the writes of the first run, or those of the application since.
// So the first run records its timestamps in the name of a hold. That hold expires when its timestamp arrives, and so delays no GC.
const (
	taskLifetime = 24 * time.Hour
	// taskNameFormat has the hashes of RelativeWindow and of the span, AfterTS and UntilTS.
	taskNameFormat = "revert/%x/%x/%d/%d"
)

func (r *reverter) hashTask() (windowHash, spanHash uint64) {
	return xxhash.Sum64String(r.RelativeWindow), xxhash.Sum64(fmt.Appendf(nil, "%q %q", r.StartKey, r.EndKey))
}

// adoptRecordedWindow replaces the window with that of the first run of the same task, if there is one. With the same times and another
// span, the operator may mean that window or a new one, and either guess can undo valid writes.
func (r *reverter) adoptRecordedWindow(ctx context.Context) (isRecorded bool, err error) {
	status, err := r.session.GetConfirmedStatus(ctx)
	if err != nil {
		return false, err
	}
	expectedWindowHash, expectedSpanHash := r.hashTask()
	for _, hold := range status.Holds { // The oldest is first.
		var windowHash, spanHash uint64
		var afterTS, untilTS client.Timestamp
		if _, err := fmt.Sscanf(hold.Name, taskNameFormat, &windowHash, &spanHash, &afterTS, &untilTS); err != nil || windowHash != expectedWindowHash {
			continue
		}
		if spanHash != expectedSpanHash {
			return false, fmt.Errorf("a revert of another span has used the same relative times: expected absolute ones: for its window, pass "+
				"--after %d --until %d", afterTS, untilTS)
		}
		r.AfterTS, r.UntilTS = afterTS, untilTS
		r.ReportRepetition(hold.Name, afterTS, untilTS)
		return true, nil
	}
	if len(status.Holds) >= meta.MaxStatusHoldCount {
		return false, fmt.Errorf("the cluster has %d holds or more, which may hide an earlier run of this revert: expected absolute times",
			meta.MaxStatusHoldCount)
	}
	return false, nil
}

func (r *reverter) recordWindow(ctx context.Context) error {
	currentTS, err := r.session.Meta.GetTimestamp(ctx)
	if err != nil {
		return err
	}
	expiryTS := client.NewTimestamp(client.Timestamp(currentTS).GetTime().Add(taskLifetime))
	windowHash, spanHash := r.hashTask()
	return r.session.Client.CreateHold(ctx, fmt.Sprintf(taskNameFormat, windowHash, spanHash, r.AfterTS, r.UntilTS), expiryTS, time.Millisecond)
}
