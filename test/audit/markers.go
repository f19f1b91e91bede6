package audit

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/perkv/perkv/client"
)

// A marker key is unique to one batch and is never written again, like a ledger entry.
const (
	markerValue       = "sent"
	cancellationValue = "cancelled"
)

func (k keySpace) getMarkerPrefix() string { return string(k) + "marker/" }

// checkMarkers checks that exactly the committed batches of all rounds have their marker.
func (a *Audit) checkMarkers() error {
	isUnexpected := map[string]bool{} // Every stored marker, until its batch is found.
	if err := retryCall(func(ctx context.Context) error {
		clear(isUnexpected)
		snapshot, err := a.database.OpenSnapshot(ctx)
		if err != nil {
			return err
		}
		defer snapshot.Close()
		prefix := a.getMarkerPrefix()
		for marker, err := range snapshot.ScanRange(ctx, []byte(prefix), []byte(prefix+"\xff"), client.ScanOptions{}) {
			if err != nil {
				return err
			} else if string(marker.Value) != cancellationValue {
				isUnexpected[string(marker.Key)] = true
			}
		}
		return nil
	}); err != nil {
		return fmt.Errorf("scan the markers: %w", err)
	}
	var absentKeys []string
	for _, key := range a.markerKeys {
		if !isUnexpected[string(key)] {
			absentKeys = append(absentKeys, string(key))
		}
		delete(isUnexpected, string(key))
	}
	if len(absentKeys)+len(isUnexpected) > 0 {
		return fmt.Errorf("%d of %d committed batches have no marker: %.500s; %d other batches have one: %.500s", len(absentKeys),
			len(a.markerKeys), fmt.Sprint(absentKeys), len(isUnexpected), fmt.Sprint(slices.Sorted(maps.Keys(isUnexpected))))
	}
	return nil
}
