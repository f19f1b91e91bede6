package objectstore_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/objectstore"
	"github.com/perkv/perkv/internal/testutil/s3test"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

const emptyListing = "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>"

// openMockBucket returns a store whose requests serve receives. The caller has set the credentials.
func openMockBucket(t *testing.T, serve http.HandlerFunc) objectstore.Store {
	t.Helper()
	server := httptest.NewServer(serve)
	t.Cleanup(server.Close)
	t.Setenv("AWS_REGION", "us-east-1")
	return openBucket(t, &s3test.Bucket{Name: "bucket", Endpoint: server.URL}, "")
}

func requireUnavailable(t *testing.T, err error) {
	t.Helper()
	if !errors.Is(err, objectstore.ErrUnavailable) {
		t.Fatalf("error is %v: expected ErrUnavailable", err)
	}
}

func TestS3ResponseThatIsNoListingOrNoSuchKeyProvesNoAbsence(t *testing.T) {
	setCredentials(t, s3test.AccessKey, s3test.SecretKey)
	for _, body := range []string{"<Error><Code>InternalError</Code></Error>", "<html></html>", "", "<ListBucketResult><Contents>"} {
		store := openMockBucket(t, func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, body) })
		_, err := store.ListDirectory(t.Context(), "log/", "")
		requireUnavailable(t, err)
	}
	store := openMockBucket(t, http.NotFound) // A proxy without a route responds like this.
	_, err := store.HasObject(t.Context(), "a.log")
	requireUnavailable(t, err)
	_, err = store.GetObject(t.Context(), "a.log", 1, nil)
	requireUnavailable(t, err)
}

func TestS3ListingHasATimeoutForEachPage(t *testing.T) {
	testtier.RequireIntegration(t)
	setCredentials(t, s3test.AccessKey, s3test.SecretKey)
	const pageCount = 16 // Together they exceed the timeout of one request.
	requireListing(t, openMockBucket(t, func(writer http.ResponseWriter, request *http.Request) {
		pageIndex, _ := strconv.Atoi(request.URL.Query().Get("continuation-token"))
		if pageIndex == pageCount {
			fmt.Fprint(writer, "<ListBucketResult><Contents><Key>a.log</Key></Contents></ListBucketResult>")
			return
		}
		time.Sleep(time.Second)
		fmt.Fprintf(writer, "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>%d</NextContinuationToken></ListBucketResult>", pageIndex+1)
	}), "", "", "a.log")
}

func TestS3LockWhoseOwnerIsUnreadableIsRetried(t *testing.T) {
	setCredentials(t, s3test.AccessKey, s3test.SecretKey)
	store := openMockBucket(t, func(writer http.ResponseWriter, request *http.Request) {
		if _, _ = io.Copy(io.Discard, request.Body); request.Method == http.MethodPut {
			writer.WriteHeader(http.StatusPreconditionFailed)
		} else {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	})
	_, err := store.AcquireLock(t.Context())
	requireUnavailable(t, err)
}

func TestS3SendsNoUnsignedRequestWhileTheProfileIsRewritten(t *testing.T) {
	setCredentials(t, "", "")
	path, profile := os.Getenv("AWS_SHARED_CREDENTIALS_FILE"), []byte("[default]\naws_access_key_id=a\naws_secret_access_key=b\n")
	requireSuccess(t, os.WriteFile(path, profile, 0o600))
	store := openMockBucket(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Authorization") == "" {
			t.Error("the request is unsigned")
		}
		fmt.Fprint(writer, emptyListing)
	})
	requireSuccess(t, os.WriteFile(path, nil, 0o600))
	_, err := store.ListDirectory(t.Context(), "", "")
	requireUnavailable(t, err)
	requireSuccess(t, os.WriteFile(path, profile, 0o600))
	requireListing(t, store, "", "")
}

func TestS3RetrievesCredentialsAgainAfterAStalledProcess(t *testing.T) {
	testtier.RequireIntegration(t)
	setCredentials(t, "", "")
	// The script stalls while the file "stall" exists, which the cleanup of the directory ends. Its credentials expire at once.
	directory := t.TempDir()
	script := "cd " + directory + "\nif mv request stall 2>/dev/null; then while [ -e stall ]; do sleep 0.2; done; fi\n" +
		`echo '{"Version":1,"AccessKeyId":"a","SecretAccessKey":"b"}'`
	requireSuccess(t, os.WriteFile(filepath.Join(directory, "script"), []byte(script), 0o600))
	requireSuccess(t, os.WriteFile(os.Getenv("AWS_SHARED_CREDENTIALS_FILE"), []byte("[default]\ncredential_process=sh "+directory+"/script\n"), 0o600))
	var requestCount atomic.Int64
	store := openMockBucket(t, func(writer http.ResponseWriter, _ *http.Request) {
		requestCount.Add(1)
		fmt.Fprint(writer, emptyListing)
	})
	requireSuccess(t, os.WriteFile(filepath.Join(directory, "request"), nil, 0o600))
	_, err := store.ListDirectory(t.Context(), "", "")
	requireUnavailable(t, err)
	if requireListing(t, store, "", ""); requestCount.Load() != 1 {
		t.Fatalf("request_count=%d: expected 1", requestCount.Load())
	}
}

func TestAlteredHeaderIsCorruptionOnceTheKeyHasDecryptedAnObject(t *testing.T) {
	plain, ctx := objectstore.NewDirectory(vfs.NewMem(), "/"), t.Context()
	encrypted := encryptStore(t, plain, secret)
	requireSuccess(t, encrypted.PutObject(ctx, "a.log", nil))
	_, err := encrypted.GetObject(ctx, "a.log", 100, nil)
	requireSuccess(t, err)
	stored, err := plain.GetObject(ctx, "a.log", 100, nil)
	requireSuccess(t, err)
	for size := range stored {
		requireSuccess(t, plain.PutObject(ctx, "a.log", stored[:size]))
		if _, err := encrypted.GetObject(ctx, "a.log", 100, nil); !errors.Is(err, objectstore.ErrCorrupt) {
			t.Fatalf("an object that is truncated to %d bytes has the error %v: expected ErrCorrupt", size, err)
		}
	}
}
