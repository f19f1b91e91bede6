package objectstore_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/internal/objectstore"
	"github.com/perkv/perkv/internal/testutil/s3test"
)

const secret = "0123456789abcdef0123456789abcdef"

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireError(t *testing.T, err error, fragment string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), fragment) {
		t.Fatalf("error is %v: expected one with %q", err, fragment)
	}
}

// setCredentials replaces every AWS variable, so that no test reads the credentials or reaches the endpoints of its machine.
func setCredentials(t *testing.T, accessKey, secretKey string) {
	for _, entry := range os.Environ() {
		if name, _, _ := strings.Cut(entry, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", filepath.Join(t.TempDir(), "credentials"))
	t.Setenv("AWS_CONFIG_FILE", filepath.Join(t.TempDir(), "config"))
	t.Setenv("AWS_ACCESS_KEY_ID", accessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", secretKey)
}

func openBucket(t *testing.T, bucket *s3test.Bucket, prefix string) objectstore.Store {
	t.Helper()
	store, err := objectstore.NewS3(objectstore.S3Config{URL: "s3://" + bucket.Name + prefix, Endpoint: bucket.Endpoint})
	requireSuccess(t, err)
	return store
}

func requireListing(t *testing.T, store objectstore.Store, directory, startAfter string, expected ...string) {
	t.Helper()
	if names, err := store.ListDirectory(t.Context(), directory, startAfter); err != nil || !slices.Equal(names, expected) {
		t.Fatalf("%q after %q holds %.20q, error %v: expected %.20q", directory, startAfter, names, err, expected)
	}
}

// checkContract takes two handles of one empty store.
func checkContract(t *testing.T, store, other objectstore.Store) {
	ctx := t.Context()
	requireSuccess(t, store.CreateRoot())
	requireListing(t, store, "", "")
	requireListing(t, store, "absent/", "")
	for _, name := range []string{"b.json", "a/1/x.log", "a/2/x.log", "a/2/y.log", "a/3/x.log", "b.json"} {
		requireSuccess(t, store.PutObject(ctx, name, []byte(name)))
	}
	requireListing(t, other, "", "", "a/", "b.json")
	requireListing(t, other, "a/", "2", "2/", "3/")
	requireListing(t, other, "a/2/", "x.log", "y.log")
	requireSuccess(t, store.PutObject(ctx, "a/3/2030-01-31T14/empty.log", nil))
	requireListing(t, other, "a/3/", "2030-01-31T14", "2030-01-31T14/", "x.log")
	if isPresent, err := other.HasObject(ctx, "a/3/2030-01-31T14/empty.log"); err != nil || !isPresent {
		t.Fatalf("an empty object has is_present=%t, error %v: expected true", isPresent, err)
	}
	if content, err := other.GetObject(ctx, "b.json", 6, nil); err != nil || string(content) != "b.json" {
		t.Fatalf("content=%q error=%v: expected the object's name", content, err)
	}
	if _, err := other.GetObject(ctx, "b.json", 5, nil); !errors.Is(err, objectstore.ErrCorrupt) {
		t.Fatalf("error is %v: expected ErrCorrupt for an object beyond maxSize", err)
	}
	for name, expected := range map[string]bool{"b.json": true, "a/2/x.log": true, "a/2/z.log": false, "c/x.log": false} {
		if isPresent, err := other.HasObject(ctx, name); err != nil || isPresent != expected {
			t.Fatalf("%q has is_present=%t, error %v: expected %t", name, isPresent, err, expected)
		}
	}
	for _, name := range []string{"a/1/x.log", "a/1/x.log", "a/1/", "a/1/"} {
		requireSuccess(t, store.DeleteObject(ctx, name))
	}
	requireListing(t, other, "a/", "", "2/", "3/")
	_ = store.DeleteObject(ctx, "a/2/") // It may fail, and must delete no object.
	requireListing(t, other, "a/2/", "", "x.log", "y.log")
	if _, err := other.GetObject(ctx, "a/1/x.log", 100, nil); !errors.Is(err, objectstore.ErrNotFound) {
		t.Fatalf("error is %v: expected ErrNotFound", err)
	}
	releaseLock, err := store.AcquireLock(ctx)
	requireSuccess(t, err)
	if _, err := other.AcquireLock(ctx); !errors.Is(err, objectstore.ErrLocked) {
		t.Fatalf("error is %v: expected ErrLocked", err)
	}
	releaseLock()
	releaseLock, err = other.AcquireLock(ctx)
	requireSuccess(t, err)
	releaseLock()
}

func encryptStore(t *testing.T, store objectstore.Store, secret string) objectstore.Store {
	t.Helper()
	encrypted, err := objectstore.WithEncryption(store, []byte(secret))
	requireSuccess(t, err)
	return encrypted
}

func TestDirectoryMeetsTheContract(t *testing.T) {
	store := objectstore.NewDirectory(objectstore.NewDiskFS(), filepath.Join(t.TempDir(), "new", "root"))
	checkContract(t, store, store)
	store = objectstore.NewDirectory(objectstore.NewDiskFS(), t.TempDir())
	checkContract(t, encryptStore(t, store, secret), encryptStore(t, store, secret+"\r\n"))
}

func TestDirectoryKeepsStoredObjectsInAPowerLossAndNeedsItsRoot(t *testing.T) {
	fs := vfs.NewCrashableMem()
	store := objectstore.NewDirectory(fs, "/mount/root")
	requireError(t, store.PutObject(t.Context(), "a/b/x.log", nil), "/mount/root is not found")
	_, err := store.ListDirectory(t.Context(), "a/", "")
	requireError(t, err, "/mount/root is not found")
	requireSuccess(t, errors.Join(store.CreateRoot(), store.PutObject(t.Context(), "a/b/x.log", []byte("content"))))
	content, err := objectstore.NewDirectory(fs.CrashClone(vfs.CrashCloneCfg{}), "/mount/root").GetObject(t.Context(), "a/b/x.log", 100, nil)
	if err != nil || string(content) != "content" {
		t.Fatalf("content=%q error=%v after a power loss: expected the object", content, err)
	}
}

func TestEncryptionHidesAndAuthenticatesEachObject(t *testing.T) {
	plain, ctx := objectstore.NewDirectory(vfs.NewMem(), "/"), t.Context()
	encrypted := encryptStore(t, plain, secret)
	requireSuccess(t, encrypted.PutObject(ctx, "a.log", []byte("balance")))
	stored, err := plain.GetObject(ctx, "a.log", 100, nil)
	if err != nil || bytes.Contains(stored, []byte("balance")) || !objectstore.IsEncrypted(stored) {
		t.Fatalf("stored=%q error=%v: expected a ciphertext", stored, err)
	}
	_, err = encryptStore(t, plain, strings.ToUpper(secret)).GetObject(ctx, "a.log", 100, nil)
	requireError(t, err, "encrypted with another key")
	readAs := func(name string, content []byte) error {
		requireSuccess(t, plain.PutObject(ctx, name, bytes.Clone(content)))
		_, err := encrypted.GetObject(ctx, name, 100, nil)
		return err
	}
	requireError(t, readAs("b.log", stored), "fails its authentication")
	requireError(t, readAs("a.log", []byte("balance")), "is not encrypted")
	for index := range stored {
		altered := bytes.Clone(stored)
		if altered[index] ^= 1; readAs("a.log", altered) == nil || readAs("a.log", stored[:index]) == nil {
			t.Fatalf("an object that is altered or truncated at byte %d was accepted", index)
		}
	}
	_, err = objectstore.WithEncryption(plain, []byte("password\n"))
	requireError(t, err, "openssl rand")
}

func TestS3ConfigurationErrorsNameTheirCause(t *testing.T) {
	for text, expected := range map[string]string{"S3://bucket": "s3://bucket", "s3://bucket//a/b/": "s3://bucket/a/b"} {
		if actual, err := objectstore.NormalizeS3URL(text); err != nil || actual != expected {
			t.Errorf("%q is %q with error %v: expected %q", text, actual, err, expected)
		}
	}
	for _, text := range []string{"s3://", "s3:///prefix", "s3://127.0.0.1:9000/bucket", "s3://bucket/../x", "s3://bucket/x?region=a", "s3://a b/x"} {
		_, err := objectstore.NormalizeS3URL(text)
		requireError(t, err, "expected s3://BUCKET/PREFIX")
	}
	setCredentials(t, "", "")
	for endpoint, fragment := range map[string]string{
		"127.0.0.1:9": "expected https://", "http://127.0.0.1:9/bucket": "without a bucket", "http://127.0.0.1:9": "AWS_ACCESS_KEY_ID",
	} {
		_, err := objectstore.NewS3(objectstore.S3Config{URL: "s3://bucket", Endpoint: endpoint})
		requireError(t, err, fragment)
	}
}

func TestS3MeetsTheContract(t *testing.T) {
	bucket := s3test.CreateBucket(t)
	setCredentials(t, s3test.AccessKey, s3test.SecretKey)
	checkContract(t, openBucket(t, bucket, "/a prefix+é"), openBucket(t, bucket, "/a prefix+é/"))
	store := openBucket(t, bucket, "/a") // It is no parent of the first prefix.
	requireListing(t, store, "", "")
	var names []string
	var writers errgroup.Group
	writers.SetLimit(8)
	for index := range 1010 { // A page has 1,000 names.
		name := fmt.Sprintf("%04d.log", index)
		names = append(names, name)
		writers.Go(func() error { return store.PutObject(t.Context(), name, nil) })
	}
	requireSuccess(t, writers.Wait())
	requireListing(t, store, "", "0002", names[2:]...)
}

func TestS3FailuresAreTransientOnlyIfARetryCanHelp(t *testing.T) {
	bucket, ctx := s3test.CreateBucket(t), t.Context()
	setCredentials(t, s3test.AccessKey, s3test.SecretKey)
	store := openBucket(t, bucket, "")
	requireSuccess(t, store.PutObject(ctx, "a.log", nil))
	requireFailures := func(ctx context.Context, store objectstore.Store, isTransient bool, fragment string) {
		t.Helper()
		_, readErr := store.GetObject(ctx, "a.log", 1, nil)
		_, listErr := store.ListDirectory(ctx, "", "")
		_, lockErr := store.AcquireLock(ctx)
		for _, err := range []error{readErr, listErr, lockErr, store.PutObject(ctx, "b.log", nil), store.DeleteObject(ctx, "b.log")} {
			if requireError(t, err, fragment); errors.Is(err, objectstore.ErrUnavailable) != isTransient {
				t.Fatalf("error is %v: expected is_transient=%t", err, isTransient)
			}
		}
	}
	for _, fault := range []s3test.Fault{s3test.ResetRequests, s3test.SlowDown, s3test.LoseResponses} {
		bucket.SetFault(fault)
		requireFailures(ctx, store, true, bucket.Name)
	}
	bucket.SetFault(s3test.NoFault)
	_, err := store.AcquireLock(ctx) // The call whose response was lost has created the lock.
	requireSuccess(t, err)
	canceledContext, cancel := context.WithCancel(ctx)
	cancel()
	requireFailures(canceledContext, store, true, "canceled")
	requireFailures(ctx, openBucket(t, &s3test.Bucket{Name: "absent", Endpoint: bucket.Endpoint}, ""), false, "does not exist")
	setCredentials(t, s3test.AccessKey, "wrong secret")
	requireFailures(ctx, openBucket(t, bucket, ""), false, "check the credentials")
}

func TestS3TakesCredentialsFromAProfileOrARole(t *testing.T) {
	bucket := s3test.CreateBucket(t)
	setCredentials(t, "", "")
	profile := fmt.Sprintf("[backups]\naws_access_key_id=%s\naws_secret_access_key=%s\n", s3test.AccessKey, s3test.SecretKey)
	requireSuccess(t, os.WriteFile(os.Getenv("AWS_SHARED_CREDENTIALS_FILE"), []byte(profile), 0o600))
	t.Setenv("AWS_PROFILE", "backups")
	requireListing(t, openBucket(t, bucket, ""), "", "")

	setCredentials(t, "", "")
	provider := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, `{"AccessKeyId": %q, "SecretAccessKey": %q, "Expiration": %q}`, s3test.AccessKey, s3test.SecretKey,
			time.Now().Add(time.Hour).Format(time.RFC3339))
	}))
	defer provider.Close()
	t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", provider.URL) // The library then queries no other metadata service.
	t.Setenv("AWS_ENDPOINT_URL", bucket.Endpoint)
	store, err := objectstore.NewS3(objectstore.S3Config{URL: "s3://" + bucket.Name, UsesRole: true})
	requireSuccess(t, err)
	requireListing(t, store, "", "")
}
