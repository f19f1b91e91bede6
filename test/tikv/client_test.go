package tikv

import (
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/tikv/client-go/v2/config"
	tikverr "github.com/tikv/client-go/v2/error"
	tikvkv "github.com/tikv/client-go/v2/kv"
	"github.com/tikv/client-go/v2/rawkv"
	"github.com/tikv/client-go/v2/txnkv"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/security"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/tikvcompat"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestBothClientsShareDataAndCommitTimestamps(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	f := newFixture(t, testcluster.Config{}, "m")
	for _, mode := range []string{"2pc", "async", "1pc"} {
		before := f.getTimestamp()
		transaction := f.beginTransaction(mode, "a", "z")
		transaction.SetEnableAsyncCommit(mode == "async")
		transaction.SetEnable1PC(mode == "1pc")
		f.requireSuccess(transaction.Commit(f.ctx))
		f.requireRows(before, "")
		f.requireRows(getCommitTS(transaction)-1, "")
		f.requireRows(getCommitTS(transaction), fmt.Sprintf("a=%s z=%[1]s", mode))

		transaction = f.beginTransaction("")
		f.requireSuccess(errors.Join(transaction.Delete([]byte("a")), transaction.Delete([]byte("z"))))
		f.requireSuccess(transaction.Commit(f.ctx))
	}
	commitTS, err := f.native.RunTransaction(f.ctx, func(transaction *client.Transaction) error {
		return transaction.SetValue([]byte("n"), []byte("native"))
	})
	f.requireSuccess(err)
	for _, readTS := range []uint64{uint64(commitTS), math.MaxUint64} {
		if entry, err := f.tikv.GetSnapshot(readTS).Get(f.ctx, []byte("n")); err != nil || string(entry.Value) != "native" {
			t.Errorf("read_ts=%d: got value=%q, error %v: expected the native write", readTS, entry.Value, err)
		}
	}
	if _, err := f.tikv.GetSnapshot(uint64(commitTS)-1).Get(f.ctx, []byte("n")); !tikverr.IsErrNotFound(err) {
		t.Errorf("a read below commit_ts gave %v: expected ErrNotExist", err)
	}
}

func TestLargeTransactionScansAndDeleteRange(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	f := newFixture(t, testcluster.Config{})
	keys, value := make([]string, 3000), strings.Repeat("v", 100) // The client sends about 20 prewrites and 2 commits.
	for index := range keys {
		keys[index] = fmt.Sprintf("key%05d", index)
	}
	_, err := f.tikv.SplitRegions(f.ctx, convertKeys(keys[100], keys[2000]), false, nil)
	f.requireSuccess(err)
	if routes, err := f.cluster.ListRanges(f.ctx); err != nil || len(routes) != 3 {
		t.Fatalf("got %d ranges, error %v: expected 3", len(routes), err)
	}
	transaction := f.beginTransaction(value, keys...)
	f.requireSuccess(transaction.Commit(f.ctx))
	requireKeys := func(actual, expected []string) {
		t.Helper()
		if !slices.Equal(actual, expected) {
			t.Fatalf("a scan returned %d keys, %.80s: expected %d, %.80s", len(actual), fmt.Sprint(actual),
				len(expected), fmt.Sprint(expected))
		}
	}
	scanKeys := func(readTS uint64, startKey, endKey string, isReverse bool) (keys []string) {
		rows, err := scanRows(f.tikv.GetSnapshot(readTS), startKey, endKey, isReverse)
		f.requireSuccess(err)
		for _, row := range rows {
			keys = append(keys, string(row.Key))
		}
		return keys
	}
	reversed := slices.Clone(keys)
	slices.Reverse(reversed)
	requireKeys(scanKeys(getCommitTS(transaction)-1, "", "", false), nil)
	requireKeys(scanKeys(getCommitTS(transaction), keys[50], keys[2500], false), keys[50:2500])
	requireKeys(scanKeys(getCommitTS(transaction), keys[50], keys[2500], true), reversed[500:2950])

	_, err = f.tikv.DeleteRange(f.ctx, []byte(keys[1]), []byte(keys[2999]), 1)
	f.requireSuccess(err)
	requireKeys(scanKeys(f.getTimestamp(), "", "", false), []string{keys[0], keys[2999]})
	requireKeys(scanKeys(getCommitTS(transaction), "", "", false), keys)
}

func TestConflictsAndLimitsHaveTypedErrors(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	f := newFixture(t, testcluster.Config{}, "m")
	loser, locker := f.beginTransaction("loser", "a", "z"), f.beginTransaction("locker", "b")
	f.requireSuccess(locker.LockKeys(f.ctx, &tikvkv.LockCtx{}, []byte("z")))
	f.requireSuccess(f.beginTransaction("winner", "z").Commit(f.ctx))
	for _, transaction := range []*txnkv.KVTxn{loser, locker} {
		if err := transaction.Commit(f.ctx); !tikverr.IsErrWriteConflict(err) {
			t.Errorf("got %v: expected ErrWriteConflict", err)
		}
	}
	for _, isDeleted := range []bool{false, true} { // An insert that is deleted again becomes CheckNotExists.
		inserter := f.beginTransaction("inserter", "c")
		f.requireSuccess(inserter.GetMemBuffer().SetWithFlags([]byte("z"), []byte("inserter"), tikvkv.SetPresumeKeyNotExists))
		if isDeleted {
			f.requireSuccess(inserter.Delete([]byte("z")))
		}
		if _, isExisting := errors.AsType[*tikverr.ErrKeyExist](inserter.Commit(f.ctx)); !isExisting {
			t.Errorf("is_deleted=%t: expected ErrKeyExist", isDeleted)
		}
	}
	f.requireError(f.beginTransaction(strings.Repeat("v", 4<<20+1), "d").Commit(f.ctx), "the limit is 4194304 bytes")
	f.requireError(f.beginTransaction("v", strings.Repeat("k", 4<<10+1)).Commit(f.ctx), "the limit is 4096 bytes")

	pessimistic := f.beginTransaction("")
	pessimistic.SetPessimistic(true)
	lockContext := tikvkv.NewLockCtx(f.getTimestamp(), tikvkv.LockNoWait, time.Now())
	f.requireError(pessimistic.LockKeys(f.ctx, lockContext, []byte("p")), "does not support pessimistic")

	raw, err := rawkv.NewClientWithOpts(f.ctx, []string{f.address})
	f.requireSuccess(err)
	defer raw.Close()
	_, _, scanErr := raw.Scan(f.ctx, []byte("a"), []byte("zz"), 10)
	_, batchErr := raw.BatchGet(f.ctx, convertKeys("z"))
	for _, err := range []error{raw.Put(f.ctx, []byte("r"), []byte("raw")), scanErr, batchErr} {
		f.requireError(err, "does not support the raw key-value API")
	}
	f.requireRows(f.getTimestamp(), "z=winner")
}

func TestClientCannotMoveOrReadBelowSafePoint(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	f := newFixture(t, testcluster.Config{})
	first := f.beginTransaction("1", "a")
	f.requireSuccess(errors.Join(first.Commit(f.ctx), f.beginTransaction("2", "a").Commit(f.ctx)))
	if safePoint, err := f.tikv.GC(f.ctx, f.getTimestamp()); err != nil || safePoint >= first.StartTS() {
		t.Fatalf("GC returned safe_point=%d, error %v: expected one below start_ts=%d", safePoint, err, first.StartTS())
	}
	f.requireRows(getCommitTS(first), "a=1")

	f = newFixture(t, testcluster.Config{Settings: &pb.ClusterSettings{GcRetentionMs: 1000}})
	readTS := f.getTimestamp()
	f.requireSuccess(retry.WaitUntil(f.ctx, func() error {
		safePoint, err := f.tikv.GetPDClient().UpdateGCSafePoint(f.ctx, 0)
		_, readErr := f.tikv.GetSnapshot(readTS).Get(f.ctx, []byte("a"))
		if err == nil && (safePoint <= readTS || readErr == nil || !strings.Contains(readErr.Error(), "safe point")) {
			err = fmt.Errorf("safe_point=%d read_ts=%d, read error %v: expected a refusal", safePoint, readTS, readErr)
		}
		return err
	}))
}

func TestCertificateRolesAreEnforced(t *testing.T) {
	testtier.RequireIntegration(t)
	f, directory, foreignDirectory := newClusterFixture(t, testcluster.Config{}), t.TempDir(), t.TempDir()
	f.requireSuccess(errors.Join(security.CreateCertificates(directory), security.CreateCertificates(foreignDirectory)))
	serverTLS, err := security.LoadServerConfig(directory)
	f.requireSuccess(err)
	f.startFrontEnd(tikvcompat.Config{TLS: serverTLS})
	selectRole := func(role security.Role) {
		path := filepath.Join(directory, role.String())
		t.Cleanup(config.UpdateGlobal(func(global *config.Config) {
			global.Security = config.NewSecurity(filepath.Join(directory, "ca.crt"), path+".crt", path+".key", nil)
		}))
		f.tikv = f.newClient()
	}
	selectRole(security.RoleClient)
	f.requireSuccess(f.beginTransaction("client", "a").Commit(f.ctx))

	selectRole(security.RoleReadOnly)
	_, readErr := f.beginTransaction("").Get(f.ctx, []byte("a"))
	f.requireSuccess(readErr)
	_, deleteErr := f.tikv.DeleteRange(f.ctx, []byte("a"), []byte("b"), 1)
	_, splitErr := f.tikv.SplitRegions(f.ctx, convertKeys("m"), false, nil)
	for _, err := range []error{f.beginTransaction("readonly", "a").Commit(f.ctx), deleteErr, splitErr} {
		f.requireError(err, "requires the client role")
	}

	clientTLS, err := security.LoadClientConfig(directory, security.RoleReadOnly)
	f.requireSuccess(err)
	store := f.connectStore(grpc.WithTransportCredentials(credentials.NewTLS(clientTLS)))
	startTS, commitTS, keys := f.getTimestamp(), f.getTimestamp(), convertKeys("a")
	commit := &kvrpcpb.CommitRequest{StartVersion: startTS, CommitVersion: commitTS, Keys: keys}
	for _, err := range []error{
		getKeyError(store.KvCommit(f.ctx, commit)),
		getKeyError(store.KvBatchRollback(f.ctx, &kvrpcpb.BatchRollbackRequest{StartVersion: startTS, Keys: keys})),
		getKeyError(store.KvCheckTxnStatus(f.ctx, &kvrpcpb.CheckTxnStatusRequest{LockTs: startTS, PrimaryKey: keys[0]})),
		getKeyError(store.KvTxnHeartBeat(f.ctx, &kvrpcpb.TxnHeartBeatRequest{StartVersion: startTS, PrimaryLock: keys[0]})),
	} {
		f.requireError(err, "requires the client role")
	}

	foreignTLS, err := security.LoadClientConfig(foreignDirectory, security.RoleClient)
	f.requireSuccess(err)
	withForeignCertificate, withoutCertificate := clientTLS.Clone(), clientTLS.Clone()
	withForeignCertificate.GetClientCertificate = foreignTLS.GetClientCertificate
	withoutCertificate.GetClientCertificate = nil
	for name, store := range map[string]tikvpb.TikvClient{
		"a foreign certificate": f.connectStore(grpc.WithTransportCredentials(credentials.NewTLS(withForeignCertificate))),
		"no certificate":        f.connectStore(grpc.WithTransportCredentials(credentials.NewTLS(withoutCertificate))),
		"plaintext":             f.connectStore(),
	} {
		if _, err := store.KvGet(f.ctx, &kvrpcpb.GetRequest{Key: keys[0], Version: startTS}); err == nil {
			t.Errorf("a read with %s succeeded: expected a refused connection", name)
		}
	}
	f.requireRows(f.getTimestamp(), "a=client")
}

func TestEmptyValueIsNotReportedAsAbsent(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	f := newFixture(t, testcluster.Config{})
	_, err := f.native.ExecuteBatch(f.ctx, client.SetValue([]byte("empty"), nil), client.SetValue([]byte("a"), []byte("1")))
	f.requireSuccess(err)
	_, err = f.beginTransaction("").Get(f.ctx, []byte("empty"))
	f.requireError(err, "has an empty value")
	_, err = f.beginTransaction("").BatchGet(f.ctx, convertKeys("a", "empty"))
	f.requireError(err, "has an empty value")
	rows, err := scanRows(f.beginTransaction("").GetSnapshot(), "a", "z", false)
	if f.requireSuccess(err); len(rows) != 2 {
		t.Errorf("a scan returned the rows %v: expected 2", rows)
	}
}
