// Package s3test gives a test its own bucket on the S3-compatible server of scripts/run-with-s3.sh, behind a proxy that can fail.
package s3test

import (
	"crypto/rand"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// The credentials of the server.
const AccessKey, SecretKey = "perkv-test", "perkv-test-secret"

// Fault is the behavior of the proxy.
type Fault int32

// The values of Fault.
const (
	NoFault       Fault = iota
	ResetRequests       // The connection ends before the server sees the request.
	LoseResponses       // The connection ends after the server has served the request.
	SlowDown            // Each request gets status 503.
)

// Bucket is an empty bucket.
type Bucket struct {
	Name     string
	Endpoint string // The URL of the proxy.

	fault      atomic.Int32
	faultCount atomic.Int64
}

// CreateBucket skips the test if no server runs.
func CreateBucket(t *testing.T) *Bucket {
	t.Helper()
	server, err := url.Parse(os.Getenv("PERKV_TEST_S3_ENDPOINT"))
	if err != nil || server.Host == "" {
		t.Skip("requires an S3-compatible server: run the test through scripts/run-with-s3.sh")
	}
	bucket := &Bucket{Name: strings.ToLower(rand.Text())}
	client, err := minio.New(server.Host, &minio.Options{Creds: credentials.NewStaticV4(AccessKey, SecretKey, "")})
	if err == nil {
		err = client.MakeBucket(t.Context(), bucket.Name, minio.MakeBucketOptions{})
	}
	if err != nil {
		t.Fatal(err)
	}
	forwarder := httputil.NewSingleHostReverseProxy(server)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		fault := Fault(bucket.fault.Load())
		if fault == NoFault {
			forwarder.ServeHTTP(writer, request)
			return
		}
		defer bucket.faultCount.Add(1)
		if fault == SlowDown {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		if fault == LoseResponses {
			forwarder.ServeHTTP(httptest.NewRecorder(), request)
		}
		panic(http.ErrAbortHandler)
	}))
	t.Cleanup(proxy.Close)
	bucket.Endpoint = proxy.URL
	return bucket
}

// SetFault applies fault to each later request.
func (b *Bucket) SetFault(fault Fault) { b.fault.Store(int32(fault)) }

// GetFaultCount returns the number of requests that have met a fault.
func (b *Bucket) GetFaultCount() int64 { return b.faultCount.Load() }
