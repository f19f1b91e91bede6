package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/feed"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/objectstore"
	"github.com/perkv/perkv/internal/transport"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A promotion makes known in three ways that the source is replaced. None reaches a source that is cut off, so the operator isolates it.
//  1. The standby raises its promotion epoch before it accepts a write. A client that sees both clusters then uses only the standby.
//  2. If the operator names the source, its meta records the successor, and its ranges reject every write for ever.
//  3. The applier leaves promotionName in the backup, which stops the expiry. It fences nothing, because the promotion may be a drill.

const (
	promotionName         = "promotion.json"
	promotionWriteTimeout = 5 * time.Second
)

// promotionRecord is the content of promotionName.
type promotionRecord struct {
	ClusterID string       `json:"cluster_id"` // Of the promoted standby.
	Timestamp kv.Timestamp `json:"timestamp,string"`
}

func (o *Options) fetchStatus(ctx context.Context, session *admin.Session) (*pb.GetStatusResponse, error) {
	status := &pb.GetStatusResponse{}
	err := o.retryStep(ctx, func(ctx context.Context) (err error) {
		status, err = session.FetchConfirmedStatus(ctx)
		return err
	})
	return status, err
}

// raisePromotionEpoch records that the cluster of session replaces sourceID, unless it has, and returns the promotion epoch.
func (o *Options) raisePromotionEpoch(ctx context.Context, session *admin.Session, sourceID uint64) (uint32, error) {
	status, err := o.fetchStatus(ctx, session)
	if err != nil {
		return 0, err
	}
	epoch, replacedIDs := status.Lineage.GetPromotionEpoch(), status.Lineage.GetReplacedClusterIds()
	if slices.Contains(replacedIDs, sourceID) {
		return epoch, nil
	}
	replacedIDs = append(replacedIDs[max(len(replacedIDs)+1-kv.MaxReplacedClusterCount, 0):], sourceID)
	return epoch + 1, o.callMeta(ctx, session, transport.MethodRecordLineage, &pb.Lineage{PromotionEpoch: epoch + 1, ReplacedClusterIds: replacedIDs})
}

// recordTimestampBand gives the cluster with the marker m another band than its source has. That must precede the safe point of
// stageFinishing, so that every valid cursor of the cluster lies in the band.
func (o *Options) recordTimestampBand(ctx context.Context, session *admin.Session, m *marker) error {
	if m.stage == stageFinishing || !version.DecodePair(session.Meta.GetCluster().ClusterVersion).Active.Includes(version.TimestampBands) {
		return nil
	}
	return o.callMeta(ctx, session, transport.MethodRecordLineage, &pb.Lineage{TimestampBand: kv.GetSuccessorBand(m.baseTS)})
}

// fenceSource makes source reject every write. It returns a timestamp above its last commit.
func (o *Options) fenceSource(ctx context.Context, source *admin.Session, successorID uint64) (kv.Timestamp, error) {
	err := o.callMeta(ctx, source, transport.MethodRecordLineage, &pb.Lineage{SuccessorClusterId: successorID})
	if err == nil {
		err = o.setRangeState(ctx, source, kv.NewReplacedState())
	}
	var fenceTS kv.Timestamp
	if err == nil {
		fenceTS, err = o.fetchTimestamp(ctx, source)
	}
	if err != nil {
		return 0, fmt.Errorf("fence cluster %s, or else isolate it and omit --source-endpoints: %w", getClusterID(source), err)
	}
	return fenceTS, nil
}

// checkNoCommits returns an error unless source proves that it has no commit in (afterTS, untilTS].
func (o *Options) checkNoCommits(ctx context.Context, source *admin.Session, afterTS, untilTS kv.Timestamp) error {
	if afterTS >= untilTS {
		return nil
	}
	changeFeed, err := feed.NewFeed(source.Router, source.Meta, feed.Config{})
	if err != nil {
		return err
	}
	o.progress.recordProgress()
	return o.retryStep(ctx, func(ctx context.Context) error {
		return changeFeed.Watch(ctx, afterTS, untilTS, func(batch feed.Batch) error {
			if len(batch.Changes) == 0 {
				return nil
			}
			return fmt.Errorf("the source has a later commit at %s", FormatTimestamp(batch.Changes[0].CommitTS))
		})
	})
}

// recordPromotion writes promotionName if the cluster has replaced the source of the backup. A failure is only reported, because the
// applier may lack write access.
func (j *restoreJob) recordPromotion(ctx context.Context, appliedTS kv.Timestamp) {
	ctx, cancel := context.WithTimeout(ctx, promotionWriteTimeout)
	defer cancel()
	status, err := j.fetchStatus(ctx, j.session)
	if err == nil {
		if sourceID, _ := kv.ParseClusterID(j.catalog.ClusterID); !slices.Contains(status.Lineage.GetReplacedClusterIds(), sourceID) {
			return
		}
		// Meta has the final timestamp by the time that the marker, and with it appliedTS, is gone.
		content, _ := json.Marshal(promotionRecord{getClusterID(j.session), max(appliedTS, status.Restore.GetAppliedTs())})
		err = j.Store.PutObject(ctx, promotionName, append(content, '\n'))
	}
	if err != nil {
		j.reportEvent("could not record the promotion in %s, so stop its `perkv backup` yourself: %v", j.Store.GetLocation(), err)
	}
}

// checkPromotion returns an error that describes promotionName, if the backup has one.
func (c *catalog) checkPromotion(ctx context.Context) error {
	if !c.hasPromotion {
		return nil
	}
	var record promotionRecord
	if err := c.readJSON(ctx, promotionName, maxDescriptorSize, &record); errors.Is(err, objectstore.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	return fmt.Errorf("cluster %s was promoted from this backup at %s, and lacks every later commit in it: if that was a drill, delete %s",
		record.ClusterID, FormatTimestamp(record.Timestamp), objectstore.FormatLocation(c.Store, promotionName))
}
