package backup_test

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/backup"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/objectstore"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/faultstore"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const conditionTimeout = 3 * time.Minute // In virtual time.

// site is one simulated cluster on its own network.
type site struct {
	*testcluster.Cluster
	t       *testing.T
	session *admin.Session
}

// startSite starts a cluster that has one node of each role, unless config has more.
func startSite(t *testing.T, config testcluster.Config) *site {
	t.Helper()
	config.MetaCount, config.StoreCount = cmp.Or(config.MetaCount, 1), cmp.Or(config.StoreCount, 1)
	config.Settings, config.Network = cmp.Or(config.Settings.CloneVT(), &pb.ClusterSettings{}), simnet.New(0)
	config.Settings.ReplicaCount = uint32(min(config.StoreCount, 3))
	config.Network.SetDefaultLink(simnet.Link{Latency: 400 * time.Microsecond, Jitter: 200 * time.Microsecond})
	cluster, err := testcluster.Start(config)
	requireSuccess(t, err)
	t.Cleanup(cluster.Close)
	return &site{cluster, t, &admin.Session{Connection: cluster.Admin, Client: cluster.MustNewClient(t)}}
}

func (s *site) getStatus() *admin.Status {
	s.t.Helper()
	status, err := s.session.GetStatus(s.t.Context())
	requireSuccess(s.t, err)
	return status
}

func (s *site) readRows() map[string]string {
	s.t.Helper()
	snapshot := openSnapshot(s.t, s.session.Client)
	defer snapshot.Close()
	return readAllRows(s.t, snapshot)
}

func (s *site) waitForStatus(description string, isDone func(*admin.Status) bool) (status *admin.Status) {
	s.t.Helper()
	waitUntil(s.t, description, func() bool {
		status = s.getStatus()
		return isDone(status)
	})
	return status
}

func waitUntil(t *testing.T, description string, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(conditionTimeout); !isDone(); time.Sleep(200 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}

func hasProblem(status *admin.Status, fragment string) bool {
	return strings.Contains(strings.Join(status.Problems, "\n"), fragment)
}

// process is a job in the background.
type process struct {
	cancel context.CancelFunc
	done   chan struct{}
	err    error
}

func startProcess(t *testing.T, run func(context.Context) error) *process {
	ctx, cancel := context.WithCancel(context.Background())
	p := &process{cancel: cancel, done: make(chan struct{})}
	go func() {
		defer close(p.done)
		p.err = run(ctx)
	}()
	t.Cleanup(func() { _ = p.stopProcess() })
	return p
}

func (p *process) stopProcess() error {
	p.cancel()
	<-p.done
	return p.err
}

func (p *process) waitForExit() error {
	select {
	case <-p.done:
		return p.err
	case <-time.After(conditionTimeout):
		return fmt.Errorf("the process still runs after %s", conditionTimeout)
	}
}

// version is the content of the source from a commit on.
type version struct {
	ts   kv.Timestamp
	rows map[string]string
}

// fixture is a source cluster, the model of its history, and the store of its backup.
type fixture struct {
	t       *testing.T
	source  *site
	store   *faultstore.Store
	options backup.ContinuousOptions // For the next uploader.

	mutex    sync.Mutex
	versions []version
}

func runFixture(t *testing.T, config testcluster.Config, test func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, source: startSite(t, config), store: faultstore.NewStore(), versions: []version{{rows: map[string]string{}}}}
		f.options = backup.ContinuousOptions{FullInterval: time.Hour, Retention: time.Hour, HoldTTL: time.Hour}
		test(f)
	})
}

// commitRows commits assignments of the form "key=value", or "key" for a delete. Calls must not overlap.
func (f *fixture) commitRows(assignments ...string) kv.Timestamp {
	f.t.Helper()
	ts, err := f.tryCommit(f.t.Context(), assignments...)
	requireSuccess(f.t, err)
	return ts
}

func (f *fixture) tryCommit(ctx context.Context, assignments ...string) (kv.Timestamp, error) {
	var operations []client.Operation
	for _, assignment := range assignments {
		if key, value, isSet := strings.Cut(assignment, "="); isSet {
			operations = append(operations, client.SetValue([]byte(key), []byte(value)))
		} else {
			operations = append(operations, client.DeleteKey([]byte(key)))
		}
	}
	result, err := f.source.session.Client.ExecuteBatch(ctx, operations...)
	if err == nil {
		f.recordCommit(kv.Timestamp(result.CommitTS), assignments...)
	}
	return kv.Timestamp(result.CommitTS), err
}

func (f *fixture) recordCommit(ts kv.Timestamp, assignments ...string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	rows := maps.Clone(f.versions[len(f.versions)-1].rows)
	for _, assignment := range assignments {
		if key, value, isSet := strings.Cut(assignment, "="); isSet {
			rows[key] = value
		} else {
			delete(rows, key)
		}
	}
	f.versions = append(f.versions, version{ts, rows})
}

func (f *fixture) getRowsAt(ts kv.Timestamp) (rows map[string]string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, committed := range f.versions {
		if committed.ts <= ts {
			rows = committed.rows
		}
	}
	return rows
}

// startWriter commits every 100 ms. Each commit sets the keys "a" and "z" to its number, inserts a key, and deletes an earlier one.
func (f *fixture) startWriter() *process {
	return startProcess(f.t, func(ctx context.Context) error {
		for index := 0; retry.Sleep(ctx, 100*time.Millisecond) == nil; index++ {
			if _, err := f.tryCommit(context.WithoutCancel(ctx), fmt.Sprint("a=", index), fmt.Sprint("z=", index),
				fmt.Sprintf("m%04d=", index), fmt.Sprintf("m%04d", index-7)); err != nil {
				f.t.Errorf("commit %d: %v", index, err)
				break
			}
		}
		return nil
	})
}

// uploader is a continuous backup with its own view of the store.
type uploader struct {
	*process
	store *faultstore.Store
}

func (f *fixture) startUploader() uploader {
	options, store := f.options, f.store.NewView()
	options.Store = store
	return uploader{startProcess(f.t, func(ctx context.Context) error {
		_, err := backup.RunContinuousBackup(ctx, f.source.session, options)
		return err
	}), store}
}

// killProcess ends the uploader without a last upload.
func (u uploader) killProcess() {
	u.store.StartOutage()
	_ = u.stopProcess()
}

// startBackup returns once an uploader has stored a base and a log object.
func (f *fixture) startBackup() uploader {
	f.t.Helper()
	started := f.startUploader()
	for range 2 { // The first timestamp may precede the base.
		f.waitForBackup(f.fetchTimestamp())
	}
	return started
}

func (f *fixture) fetchTimestamp() kv.Timestamp {
	f.t.Helper()
	ts, err := f.source.Admin.Meta.GetTimestamp(f.t.Context())
	requireSuccess(f.t, err)
	return ts
}

func (f *fixture) waitForBackup(ts kv.Timestamp) {
	f.t.Helper()
	f.source.waitForStatus(fmt.Sprint("the backup has reached ", ts), func(status *admin.Status) bool {
		return len(status.Backups) == 1 && status.Backups[0].RestorableTS >= ts
	})
}

func (f *fixture) listBackup() backup.Listing {
	f.t.Helper()
	listing, err := backup.ListBackup(f.t.Context(), backup.Options{Store: f.store})
	requireSuccess(f.t, err)
	return listing
}

// listObjects returns the names of the objects below directory that end with suffix.
func listObjects(t *testing.T, store objectstore.Store, directory, suffix string) (matches []string) {
	t.Helper()
	names, err := store.ListDirectory(t.Context(), directory, "")
	requireSuccess(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, "/") {
			matches = append(matches, listObjects(t, store, directory+name, suffix)...)
		} else if strings.HasSuffix(name, suffix) {
			matches = append(matches, directory+name)
		}
	}
	return matches
}

// findLogObject returns the first log object that covers ts.
func (f *fixture) findLogObject(ts kv.Timestamp) string {
	f.t.Helper()
	for _, name := range listObjects(f.t, f.store, "log/", ".log") {
		if name[strings.LastIndex(name, "/")+1:] >= fmt.Sprintf("%020d", ts) {
			return name
		}
	}
	f.t.Fatalf("no log object covers %d", ts)
	return ""
}

func (f *fixture) restoreInto(ctx context.Context, target *site, ts kv.Timestamp, options backup.Options) (backup.Summary, error) {
	options.Store = cmp.Or[objectstore.Store](options.Store, f.store)
	return backup.RestoreBackup(ctx, target.session, backup.RestoreOptions{Options: options, TargetTS: ts})
}

func (f *fixture) requireSourceRows(target *site, ts kv.Timestamp) {
	f.t.Helper()
	if actual, expected := target.readRows(), f.getRowsAt(ts); !maps.Equal(actual, expected) {
		f.t.Fatalf("the cluster has %d rows, %.40v: expected the %d rows of the source at %d, %.40v", len(actual), actual, len(expected), ts, expected)
	}
}

// requireRestore restores ts into a new cluster, and compares that with the model.
func (f *fixture) requireRestore(ts kv.Timestamp) {
	f.t.Helper()
	target := startSite(f.t, testcluster.Config{})
	defer target.Close()
	summary, err := f.restoreInto(f.t.Context(), target, ts, backup.Options{})
	if requireSuccess(f.t, err); summary.Timestamp != ts {
		f.t.Fatalf("restored timestamp %d: expected %d", summary.Timestamp, ts)
	}
	f.requireSourceRows(target, ts)
}

func (f *fixture) verifyAt(ts kv.Timestamp) error {
	_, err := backup.VerifyBackup(f.t.Context(), backup.RestoreOptions{Options: backup.Options{Store: f.store}, TargetTS: ts})
	return err
}
