package backup

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/objectstore"
	"github.com/perkv/perkv/internal/syncutil"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

var errForeignBackup = errors.New("another backup has replaced this one")

// guardedStore writes only where the descriptor of its backup is. The same path can lead to an empty mount point, to another
// backup, or to an older copy of this one.
type guardedStore struct {
	objectstore.Store
	descriptor  descriptor
	auditSignal chan struct{}
	// checkCopy rejects an outdated copy of the backup, whose log has once reached storedTS.
	checkCopy func(ctx context.Context, storedTS kv.Timestamp) error
	// witnessName is the newest object that is known to be in the backup, or nil. Its presence proves the location as well.
	witnessName atomic.Pointer[string]
}

// PutObject succeeds only if the object is beside the descriptor afterwards.
func (s *guardedStore) PutObject(ctx context.Context, name string, content []byte) error {
	if err := s.checkContinuity(ctx); err != nil {
		return err
	}
	if err := s.Store.PutObject(ctx, name, content); err != nil {
		return err
	}
	if err := s.checkDescriptor(ctx); err != nil {
		return err
	}
	if isPresent, err := s.HasObject(ctx, name); err != nil {
		return err
	} else if !isPresent {
		return fmt.Errorf("%s is absent after its write", objectstore.FormatLocation(s, name))
	}
	if strings.HasSuffix(name, logSuffix) {
		s.witnessName.Store(&name)
	}
	return nil
}

func (s *guardedStore) hasWitness(ctx context.Context) (bool, error) {
	if name := s.witnessName.Load(); name != nil {
		return s.HasObject(ctx, *name)
	}
	return false, nil
}

// checkContinuity requests an audit if the backup has lost its newest object.
func (s *guardedStore) checkContinuity(ctx context.Context) error {
	if hasWitness, err := s.hasWitness(ctx); hasWitness || err != nil {
		return err
	}
	witnessName := s.witnessName.Load()
	if err := s.checkDescriptor(ctx); err != nil || witnessName == nil {
		return err
	}
	if entry, isLogObject := parseLogName(path.Base(*witnessName), s.descriptor.ClusterID); isLogObject {
		if err := s.checkCopy(ctx, entry.untilTS); err != nil {
			return err
		}
	}
	if s.witnessName.CompareAndSwap(witnessName, nil) {
		syncutil.SendSignal(s.auditSignal)
	}
	return nil
}

// checkCopy returns an error if the location ends before storedTS, too early for the feed to fill the rest. It is then probably an older
// copy below a mount point. To continue there would move the hold, and so give the real one a gap. The check ends with that hold.
func (u *uploader) checkCopy(ctx context.Context, storedTS kv.Timestamp) error {
	c := &catalog{Options: &u.Options, descriptor: u.descriptor}
	record, err := c.readEndRecord(ctx)
	if err != nil && !errors.Is(err, ErrDamaged) {
		return err
	}
	endTS, err := c.findLogEnd(ctx, record.EndTS)
	if err != nil || endTS >= storedTS {
		return err
	}
	status, err := u.fetchStatus(ctx, u.session)
	hasHold := slices.ContainsFunc(status.Holds, func(hold *pb.Hold) bool { return hold.Name == kv.BackupHoldPrefix+c.BackupID })
	if err != nil || !hasHold || endTS >= status.ReadSafePoint {
		return err
	}
	return fmt.Errorf("%s ends at %s, although this backup has stored %s: mount the newer copy, or give it up with `perkv backup --unregister`",
		u.Store.GetLocation(), FormatTimestamp(endTS), FormatTimestamp(storedTS))
}

// checkDescriptor returns errForeignBackup for another descriptor. It rewrites an absent or corrupt one if the witness is present.
func (s *guardedStore) checkDescriptor(ctx context.Context) error {
	var stored descriptor
	content, err := s.GetObject(ctx, descriptorName, maxDescriptorSize, nil)
	if err == nil && json.Unmarshal(content, &stored) == nil {
		if stored.BackupID != s.descriptor.BackupID || stored.ClusterID != s.descriptor.ClusterID {
			return fmt.Errorf("%w in %s, from cluster %s: choose an empty location", errForeignBackup, s.GetLocation(), stored.ClusterID)
		}
		return nil
	} else if err != nil && !errors.Is(err, objectstore.ErrNotFound) && !errors.Is(err, objectstore.ErrCorrupt) {
		return err
	}
	if hasWitness, _ := s.hasWitness(ctx); hasWitness {
		return s.Store.PutObject(ctx, descriptorName, encodeJSON(s.descriptor))
	}
	return fmt.Errorf("%w: %s has no valid %s: check that its file system is mounted", objectstore.ErrUnavailable, s.GetLocation(), descriptorName)
}

// openOwnCatalog returns the catalog of a continuous backup of this cluster. It creates one in an empty store, and turns a single backup
// of this cluster into one, unless status has a backup to the same location.
func (u *uploader) openOwnCatalog(ctx context.Context, status *pb.GetStatusResponse) (*catalog, error) {
	registeredIndex := slices.IndexFunc(status.Backups, func(record *pb.BackupRecord) bool { return record.Location == u.formatLocation() })
	if registeredIndex < 0 {
		if err := u.Store.CreateRoot(); err != nil {
			return nil, err
		}
	}
	c, clusterID := &catalog{Options: &u.Options}, getClusterID(u.session)
	rootName, err := u.findRootObject(ctx)
	if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
		return nil, err
	}
	if rootName != "" {
		c, err = u.openCatalog(ctx)
		if err != nil {
			return nil, err
		}
		if c.ClusterID != clusterID {
			return nil, fmt.Errorf("%s holds a backup of cluster %s, and this is cluster %s: choose an empty location", u.Store.GetLocation(),
				c.ClusterID, clusterID)
		}
	}
	if registeredIndex >= 0 && status.Backups[registeredIndex].BackupId != c.BackupID {
		return nil, fmt.Errorf("the cluster has a continuous backup to %s, which is not there: mount its file system or check --s3-endpoint, "+
			"give a second backup another path, or end the first with `perkv backup --unregister`", u.Store.GetLocation())
	}
	if c.isContinuous() {
		return c, nil
	}
	if rootName == "" {
		names, err := u.listDirectory(ctx, "", "")
		names = slices.DeleteFunc(names, func(name string) bool { return strings.HasPrefix(name, descriptorName+".") }) // A killed first run.
		if err != nil {
			return nil, err
		} else if len(names) > 0 {
			return nil, u.newOccupiedError(names[0])
		}
	}
	c.descriptor = descriptor{
		FormatVersion: FormatVersion, ClusterID: clusterID, BackupID: rand.Text(),
		PromotionEpoch: status.Lineage.GetPromotionEpoch(), ReplacedClusterIDs: status.Lineage.GetReplacedClusterIds(),
	}
	return c, u.putObject(ctx, descriptorName, encodeJSON(c.descriptor))
}

// formatLocation returns the location in the backup's record.
func (u *uploader) formatLocation() string { return strings.ToValidUTF8(u.Store.GetLocation(), "?") }
