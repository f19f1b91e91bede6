package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/objectstore"
)

const (
	// FormatVersion is that of a continuous backup. Its bases, and a single backup, have baseFormatVersion.
	FormatVersion     = 2
	descriptorName    = "backup.json"
	maxDescriptorSize = 64 << 10 // It leaves the end record room for maxRecordedWriteSize.
	baseDirectory     = "base/"
)

// ErrNotCovered reports a timestamp that a backup cannot restore.
var ErrNotCovered = errors.New("the backup does not cover that time")

// descriptor identifies a continuous backup.
type descriptor struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
	BackupID      string `json:"backup_id"` // It is empty in the catalog of a single backup.
	// The next two fields are those of the cluster's pb.Lineage, which a standby inherits.
	PromotionEpoch     uint32   `json:"promotion_epoch,omitempty"`
	ReplacedClusterIDs []uint64 `json:"replaced_cluster_ids,omitempty"`
}

// baseEntry names a base, which may be unfinished or damaged.
type baseEntry struct {
	directory string // It is empty for a single backup, also after a continuous backup has adopted it.
	timestamp kv.Timestamp
}

// catalog lists the bases of a backup.
type catalog struct {
	*Options
	descriptor
	bases        []baseEntry // The newest is first.
	hasPromotion bool        // The backup has the object promotionName.
}

func formatBaseDirectory(ts kv.Timestamp, clusterID string) string {
	return fmt.Sprintf("%s%020d-%s/", baseDirectory, ts, clusterID)
}

func (c *catalog) isContinuous() bool { return c.BackupID != "" }

// openCatalog finds the objects in the root with reads, because a listing proves no absence.
func (o *Options) openCatalog(ctx context.Context) (c *catalog, err error) {
	c = &catalog{Options: o}
	if c.hasPromotion, err = o.hasObject(ctx, promotionName); err != nil {
		return nil, err
	}
	descriptorErr := c.loadDescriptor(ctx)
	if descriptorErr != nil && !errors.Is(descriptorErr, objectstore.ErrNotFound) {
		return nil, descriptorErr
	}
	m, manifestErr := o.readManifest(ctx, "")
	if manifestErr == nil {
		c.ClusterID, c.bases = cmp.Or(c.ClusterID, m.ClusterID), append(c.bases, baseEntry{timestamp: m.Timestamp})
	} else if !errors.Is(manifestErr, ErrDamaged) {
		return nil, manifestErr
	}
	names, err := c.listDirectory(ctx, baseDirectory, "")
	if err != nil {
		return nil, err
	}
	if !c.isContinuous() {
		hours, err := c.listHours(ctx, "")
		if err == nil && len(names)+len(hours) > 0 {
			err = fmt.Errorf("%w, although the location has the bases or the log of a continuous backup", descriptorErr)
		}
		return c, cmp.Or(err, manifestErr)
	}
	for _, name := range names {
		if ts, err := strconv.ParseUint(strings.TrimSuffix(name, "-"+c.ClusterID+"/"), 10, 64); err == nil {
			c.bases = append(c.bases, baseEntry{baseDirectory + name, ts})
		}
	}
	slices.SortFunc(c.bases, func(a, b baseEntry) int { return cmp.Compare(b.timestamp, a.timestamp) })
	return c, nil
}

// loadDescriptor reads the descriptor, or else its copy in the end record. It returns objectstore.ErrNotFound if both are absent.
func (c *catalog) loadDescriptor(ctx context.Context) error {
	err := c.readDescriptor(ctx, descriptorName)
	if !errors.Is(err, ErrDamaged) {
		return err
	}
	copyErr := c.readDescriptor(ctx, endRecordName)
	if copyErr == nil {
		c.reportEvent("using the copy in %s: %v", endRecordName, err)
	} else if errors.Is(copyErr, objectstore.ErrNotFound) {
		return err
	}
	return copyErr
}

func (c *catalog) readDescriptor(ctx context.Context, name string) error {
	var stored descriptor
	if err := c.readJSON(ctx, name, maxDescriptorSize, &stored); err != nil {
		return err
	}
	if location := objectstore.FormatLocation(c.Store, name); stored.FormatVersion != FormatVersion {
		return fmt.Errorf("%s has format_version %d: expected %d", location, stored.FormatVersion, FormatVersion)
	} else if stored.ClusterID == "" || stored.BackupID == "" {
		return fmt.Errorf("%w: %s lacks cluster_id or backup_id", ErrDamaged, location)
	}
	c.descriptor = stored
	return nil
}

// loadBase returns the manifest of entry, or ErrDamaged unless all of its files are present.
func (c *catalog) loadBase(ctx context.Context, entry baseEntry) (*manifest, error) {
	m, err := c.readManifest(ctx, entry.directory)
	if err != nil {
		return nil, err
	}
	if m.ClusterID != c.ClusterID || m.Timestamp != entry.timestamp {
		return nil, fmt.Errorf("%w: %s belongs to another base", ErrDamaged, objectstore.FormatLocation(c.Store, entry.directory+manifestName))
	}
	if err := c.checkFiles(ctx, m); err != nil {
		return nil, err
	}
	return m, nil
}

// checkFiles returns ErrDamaged if a data file of m is absent. It reads only those that a listing omits.
func (o *Options) checkFiles(ctx context.Context, m *manifest) error {
	names, err := o.listDirectory(ctx, m.directory, "")
	for _, file := range m.Files {
		if _, isListed := slices.BinarySearch(names, file.Name); !isListed && err == nil {
			err = o.requireObject(ctx, m.directory+file.Name)
		}
	}
	return err
}

// findBase returns the newest usable base at or before maxTS, or of all if maxTS is 0. Without one, it returns ErrDamaged if such a
// base is unusable, and otherwise nil.
func (c *catalog) findBase(ctx context.Context, maxTS kv.Timestamp) (_ *manifest, firstErr error) {
	for _, entry := range c.bases {
		if maxTS != 0 && entry.timestamp > maxTS {
			continue
		}
		m, err := c.loadBase(ctx, entry)
		if !errors.Is(err, ErrDamaged) {
			return m, err
		}
		firstErr = cmp.Or(firstErr, err)
	}
	return nil, firstErr
}

// findOptionalBase is findBase, for which an unusable base is no error.
func (c *catalog) findOptionalBase(ctx context.Context, maxTS kv.Timestamp) (*manifest, error) {
	m, err := c.findBase(ctx, maxTS)
	if errors.Is(err, ErrDamaged) {
		return nil, nil
	}
	return m, err
}

// Window is a closed interval of restorable timestamps.
type Window struct {
	FirstTS kv.Timestamp `json:"first_ts,string"`
	LastTS  kv.Timestamp `json:"last_ts,string"`
}

// FormatWindowStart is FormatTimestamp for the start of window. It rounds the time up, so that the window covers it.
func FormatWindowStart(window Window) string {
	return fmt.Sprintf("%d (%s)", window.FirstTS, kv.GetTime(window.FirstTS+1<<kv.LogicalBits-1).UTC().Format(timeLayout))
}

// Listing describes what a backup can restore, if the content of its objects is valid. Both lists ascend.
type Listing struct {
	ClusterID string    `json:"cluster_id"`
	Windows   []Window  `json:"windows"`
	Bases     []Summary `json:"bases"`
}

// ListBackup lists the backup in options.Store. It reads only the manifests.
func ListBackup(ctx context.Context, options Options) (Listing, error) {
	options.startJob()
	c, err := options.openCatalog(ctx)
	if err != nil {
		return Listing{}, err
	}
	return c.listWindows(ctx)
}

func (c *catalog) listWindows(ctx context.Context) (Listing, error) {
	listing := Listing{ClusterID: c.ClusterID, Windows: []Window{}, Bases: []Summary{}}
	record, err := c.readEndRecord(ctx)
	if errors.Is(err, ErrDamaged) {
		c.reportEvent("the end of the log is unknown: %v", err)
	} else if err != nil {
		return Listing{}, err
	}
	for _, entry := range slices.Backward(c.bases) {
		m, err := c.loadBase(ctx, entry)
		if errors.Is(err, ErrDamaged) {
			c.reportEvent("the base at %s is unfinished or unusable: %v", FormatTimestamp(entry.timestamp), err)
			continue
		} else if err != nil {
			return Listing{}, err
		}
		listing.Bases = append(listing.Bases, m.summarizeFiles())
		if count := len(listing.Windows); count > 0 && m.Timestamp <= listing.Windows[count-1].LastTS {
			continue
		}
		chain, err := c.listChain(ctx, m.Timestamp, math.MaxUint64)
		if err != nil {
			return Listing{}, err
		}
		listing.Windows = append(listing.Windows, Window{m.Timestamp, chain.endTS})
	}
	if count := len(listing.Windows); count > 0 && listing.Windows[count-1].LastTS < record.EndTS {
		c.reportEvent("the log goes on until %s, but has a gap after the last window", FormatTimestamp(record.EndTS))
	}
	return listing, nil
}

// newCoverageError describes the timestamps that the backup covers instead of targetTS.
func (c *catalog) newCoverageError(ctx context.Context, targetTS kv.Timestamp) error {
	listing, err := c.listWindows(ctx)
	if err != nil {
		return err
	}
	var descriptions []string
	for _, window := range listing.Windows {
		description := "exactly " + FormatTimestamp(window.FirstTS)
		if window.LastTS > window.FirstTS {
			description = FormatWindowStart(window) + " to " + FormatTimestamp(window.LastTS)
		}
		descriptions = append(descriptions, description)
	}
	return fmt.Errorf("%w: --at is %s, and %s can restore %s", ErrNotCovered, FormatTimestamp(targetTS), c.Store.GetLocation(),
		cmp.Or(strings.Join(descriptions, ", and "), "nothing until its first base is finished"))
}
