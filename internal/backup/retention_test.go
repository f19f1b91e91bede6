package backup_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/objectstore"
	"github.com/perkv/perkv/internal/testutil/faultstore"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func (f *fixture) waitForLaterBase() {
	f.t.Helper()
	startTS := f.fetchTimestamp()
	waitUntil(f.t, "a later base is finished", func() bool {
		bases := f.listBackup().Bases
		return len(bases) > 0 && bases[len(bases)-1].Timestamp > startTS
	})
}

func TestJumpOfTheOracleExpiresNothingAndStopsNoBase(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		f.options.FullInterval = 2 * time.Second
		f.startBackup()
		firstTS := f.commitRows("a=1")
		f.waitForLaterBase()
		for _, name := range listObjects(f.t, f.store, "base/", "created.json") { // The bases of cluster version 2 lack it.
			requireSuccess(f.t, f.store.DeleteObject(f.t.Context(), name))
		}
		request := &pb.AdvanceOracleRequest{MinimumTs: kv.NewTimestamp(time.Now().Add(3 * f.options.Retention))}
		requireSuccess(f.t, f.source.session.Meta.Call(f.t.Context(), transport.MethodAdvanceOracle, request, &pb.Empty{}))
		for range 3 { // The oracle is now ahead of its clock.
			f.waitForLaterBase()
		}
		f.requireRestore(firstTS)
	})
}

// The oracle and the clock of the backup then agree that the first bases are old.
func TestCorrectionOfALateOracleClockExpiresNothing(t *testing.T) {
	config := testcluster.Config{ConfigureNode: func(n *testcluster.Node, _ *node.Config) { n.SetClockOffset(-3 * time.Hour) }}
	runFixture(t, config, func(f *fixture) {
		f.options.FullInterval = 2 * time.Second
		f.startBackup()
		firstTS := f.commitRows("a=1")
		f.waitForLaterBase()
		f.source.ListMetaMembers()[0].SetClockOffset(0)
		waitUntil(f.t, "the oracle has jumped", func() bool { return kv.GetTime(f.fetchTimestamp()).Sub(kv.GetTime(firstTS)) > 2*time.Hour })
		for range 2 {
			f.waitForLaterBase()
		}
		f.requireRestore(firstTS)
	})
}

func TestExpiryFreesAVolumeThatRejectsEveryWrite(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		f.options.FullInterval, f.options.Retention = 2*time.Second, 8*time.Second
		f.commitRows("a=1")
		running := f.startBackup()
		f.waitForLaterBase()
		firstBaseTS := f.listBackup().Bases[0].Timestamp
		running.store.SetInterceptor(func(call faultstore.Call) error {
			if call.IsWrite {
				return errors.New("no space left on device")
			}
			return call.Run()
		})
		f.source.waitForStatus("the status names the failed base", func(status *admin.Status) bool { return hasProblem(status, "fails to take a base") })
		waitUntil(f.t, "the first base has expired", func() bool { return f.listBackup().Bases[0].Timestamp > firstBaseTS })
	})
}

// undeletableStore cannot delete the objects whose names start with prefix.
type undeletableStore struct {
	objectstore.Store
	prefix string
}

func (s undeletableStore) DeleteObject(ctx context.Context, name string) error {
	if strings.HasPrefix(name, s.prefix) {
		return errors.New("operation not permitted")
	}
	return s.Store.DeleteObject(ctx, name)
}

func TestBaseThatCannotBeDeletedStopsNeitherBasesNorExpiry(t *testing.T) {
	runFixture(t, testcluster.Config{}, func(f *fixture) {
		f.commitRows("a=1")
		f.createStoppedBackup()
		directory := strings.TrimSuffix(listObjects(f.t, f.store, "base/", "manifest.json")[0], "manifest.json")
		f.options.FullInterval, f.options.Retention = 2*time.Second, 2*time.Second
		f.startUploaderOn(undeletableStore{f.store, directory})
		f.waitForLaterBase()
		secondManifest := listObjects(f.t, f.store, "base/", "manifest.json")[1]
		foreignName := strings.TrimSuffix(secondManifest, "manifest.json") + "@index/metadata.db"
		writeObject(f.t, f.store, foreignName, nil)
		waitUntil(f.t, "the second base has expired", func() bool { return !f.hasObject(secondManifest) })
		f.waitForLaterBase()
		if status := f.source.getStatus(); !hasProblem(status, "operation not permitted") || !f.hasObject(foreignName) {
			f.t.Fatalf("problems=%q has_foreign_object=%t: expected the failed deletion, and true", status.Problems, f.hasObject(foreignName))
		}
	})
}

func (f *fixture) hasObject(name string) bool {
	f.t.Helper()
	isPresent, err := f.store.HasObject(f.t.Context(), name)
	requireSuccess(f.t, err)
	return isPresent
}
