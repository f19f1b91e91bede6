package backup_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/backup"
	"github.com/perkv/perkv/internal/objectstore"
	"github.com/perkv/perkv/internal/testutil/testcluster"
)

// startKeyFaultStore returns nothing for a listing with a start key.
type startKeyFaultStore struct{ objectstore.Store }

func (s startKeyFaultStore) ListDirectory(ctx context.Context, directory, startAfter string) ([]string, error) {
	if startAfter != "" {
		return nil, nil
	}
	return s.Store.ListDirectory(ctx, directory, startAfter)
}

// The log spans two hours, and has no end record, as if cluster version 2 had written it.
func TestShortListingOfABackupWithoutAnEndRecordIsRejected(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		running := f.startBackup()
		for _, n := range f.source.ListNodes() {
			n.SetClockOffset(time.Hour) // Virtual time starts at midnight.
		}
		lastTS := f.commitRows("a=last")
		requireSuccess(f.t, running.stopProcess())
		requireSuccess(f.t, f.store.DeleteObject(f.t.Context(), "end.json"))
		verifyBackup := func(store objectstore.Store) (backup.Summary, error) {
			return backup.VerifyBackup(f.t.Context(), backup.RestoreOptions{Options: backup.Options{Store: store}})
		}
		if summary, err := verifyBackup(f.store); err != nil || summary.Timestamp < lastTS {
			f.t.Fatalf("timestamp=%d error=%v: expected at least %d", summary.Timestamp, err, lastTS)
		}
		for name, store := range map[string]objectstore.Store{
			"no log object": omittingStore{f.store, func(path string) bool { return strings.HasSuffix(path, ".log") }},
			"no hour":       omittingStore{f.store, func(path string) bool { return strings.HasPrefix(path, "log/") && strings.HasSuffix(path, "/") }},
			"no last hour":  omittingStore{f.store, func(path string) bool { return strings.HasSuffix(path, "T01/") }},
			"start key":     startKeyFaultStore{f.store},
		} {
			if summary, err := verifyBackup(store); err == nil || !strings.Contains(err.Error(), "--at") {
				f.t.Errorf("with the fault %q, timestamp=%d error=%v: expected an error that names --at", name, summary.Timestamp, err)
			}
		}
	})
}
