package revert

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/meta"
)

// A window in relative times moves with each run, and would soon cover the writes of the first run, or those of the application since.
// So the first run records its timestamps in the name of a hold. That hold expires when its timestamp arrives, and so delays no GC.
const (
	taskLifetime = 24 * time.Hour
	// taskNameFormat has the hash of the task, AfterTS and UntilTS.
	taskNameFormat = "revert/%x/%d/%d"
)

func (r *reverter) hashTask() []byte {
	hash := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", r.StartKey, r.EndKey, r.RelativeWindow))
	return hash[:8]
}

// adoptRecordedWindow replaces the window with that of the first run of the same task, if there is one.
func (r *reverter) adoptRecordedWindow(ctx context.Context) (isRecorded bool, err error) {
	status, err := r.session.GetStatus(ctx)
	if err != nil {
		return false, err
	}
	for _, hold := range status.Holds { // The oldest is first.
		var hash []byte
		var afterTS, untilTS client.Timestamp
		if _, err := fmt.Sscanf(hold.Name, taskNameFormat, &hash, &afterTS, &untilTS); err == nil && bytes.Equal(hash, r.hashTask()) {
			r.AfterTS, r.UntilTS = afterTS, untilTS
			r.ReportRepetition(hold.Name, afterTS, untilTS)
			return true, nil
		}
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
	return r.session.Client.CreateHold(ctx, fmt.Sprintf(taskNameFormat, r.hashTask(), r.AfterTS, r.UntilTS), expiryTS, time.Millisecond)
}
