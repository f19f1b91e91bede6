package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"runtime"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/feed"
	"github.com/perkv/perkv/internal/incident"
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A store that continues without a lost peer cannot tell whether it has lost a commit, and usually has not. A gap would end every
// standby, so the uploader compares the backup with the cluster from the incident's first_uncertain_ts on, and continues if they are equal.

// findUncertainty returns the last of the incidents after attestedID that may have lost writes, and their lowest first_uncertain_ts.
// That is 0 if there is none, or if one has no such bound.
func findUncertainty(incidents []*pb.Incident, attestedID uint64) (lastID uint64, firstTS kv.Timestamp) {
	for _, recorded := range incidents {
		if recorded.Id <= attestedID || !incident.MayLoseWrites(recorded) {
			continue
		}
		if recorded.FirstUncertainTs == 0 || recorded.OmittedIncidentCount > 0 {
			return recorded.Id, 0
		}
		if lastID == 0 || recorded.FirstUncertainTs < firstTS {
			firstTS = recorded.FirstUncertainTs
		}
		lastID = recorded.Id
	}
	return lastID, firstTS
}

// ruleOutLoss attests the incidents behind cause, an errHistoryChanged, if the cluster still has everything that the backup has. It
// otherwise returns an errHistoryChanged, or another error if a repetition may decide. The log must not advance meanwhile.
func (u *uploader) ruleOutLoss(ctx context.Context, cause error) error {
	options := u.Options
	options.startJob()
	status, err := options.fetchStatus(ctx, u.session)
	if err != nil {
		return err
	}
	incidentID, firstTS := findUncertainty(status.Incidents, u.getHistory().Attestation.IncidentID)
	if firstTS == 0 {
		return cause
	}
	currentTS, err := options.fetchTimestamp(ctx, u.session)
	if err != nil {
		return err
	}
	if err := u.compareBackup(ctx, &options, firstTS-1); isHistoryLost(err) || errors.Is(err, ErrDamaged) {
		return fmt.Errorf("%w: %w", cause, err)
	} else if err != nil {
		return fmt.Errorf("compare the backup with the cluster after incident %d: %w", incidentID, err)
	}
	u.updateState(func() { u.history.Attestation.IncidentID, u.comparisonTS = incidentID, currentTS })
	u.reportEvent("the cluster has every commit of the backup, so the log continues after incident %d", incidentID)
	return nil
}

var errBackupDiffers = fmt.Errorf("%w, as a comparison shows", errHistoryChanged)

// compareBackup returns nil if the newest base and its log lead to the state of the cluster, given that no commit up to completeTS is lost.
func (u *uploader) compareBackup(ctx context.Context, job *Options, completeTS kv.Timestamp) error {
	var untilTS kv.Timestamp
	u.updateState(func() { untilTS = max(u.cursorTS, u.writtenTS) })
	c, base, chain, err := u.listNewestChain(ctx, untilTS)
	if err != nil {
		return err
	} else if base == nil || chain.endTS < untilTS || base.Timestamp < u.getHistory().HistoryStartTS {
		return fmt.Errorf("%w: no base has a log up to %s", ErrDamaged, FormatTimestamp(untilTS))
	}
	afterTS := max(base.Timestamp, min(completeTS, untilTS))
	snapshot, err := u.session.Client.OpenSnapshotAt(ctx, client.Timestamp(afterTS)) // It holds back GC.
	if err != nil {
		return err
	}
	defer snapshot.Close()
	if base.Timestamp > completeTS {
		err := job.compareSnapshot(ctx, snapshot, base, min(runtime.GOMAXPROCS(0), maxDefaultWorkers))
		if errors.Is(err, ErrNotEmpty) {
			return errBackupDiffers
		} else if err != nil {
			return err
		}
	}
	if afterTS >= untilTS {
		return nil
	}
	return u.compareLog(ctx, c, afterTS, untilTS)
}

// compareLog returns errBackupDiffers unless the log and the cluster have the same changes in (afterTS, untilTS].
func (u *uploader) compareLog(ctx context.Context, c *catalog, afterTS, untilTS kv.Timestamp) error {
	chain, err := c.listChain(ctx, afterTS, untilTS)
	if err != nil {
		return err
	}
	logDigest, clusterDigest := sha256.New(), sha256.New()
	if err := c.readSteps(ctx, chain.entries, afterTS, untilTS, minStepSize, func(step *replayStep) error {
		hashChanges(logDigest, step.changes)
		return nil
	}); err != nil {
		return err
	}
	changeFeed, err := feed.NewFeed(u.session.Router, u.session.Meta, feed.Config{})
	if err != nil {
		return err
	}
	if err := changeFeed.Watch(ctx, afterTS, untilTS, func(batch feed.Batch) error {
		hashChanges(clusterDigest, batch.Changes)
		return nil
	}); err != nil {
		return err
	}
	if !bytes.Equal(logDigest.Sum(nil), clusterDigest.Sum(nil)) {
		return errBackupDiffers
	}
	return nil
}

func hashChanges(digest hash.Hash, changes []kv.Change) {
	var encoded []byte
	for index := range changes {
		encoded = kv.AppendChange(encoded[:0], &changes[index])
		digest.Write(encoded)
	}
}
