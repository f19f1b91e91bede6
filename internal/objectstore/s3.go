package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	// A request may take requestTimeout, and one more second for each minTransferRate bytes.
	requestTimeout  = 15 * time.Second
	minTransferRate = 128 << 10
	maxLockSize     = 64
)

// S3Config selects a bucket and its credentials.
type S3Config struct {
	URL      string // s3://BUCKET/PREFIX.
	Endpoint string // An http or https URL. Empty selects AWS_ENDPOINT_URL_S3, AWS_ENDPOINT_URL, or else Amazon S3.
	// UsesRole selects the IAM role of the instance, the task or the pod. It is off by default because it queries a metadata
	// service. Otherwise the credentials are those of the AWS environment variables or of the shared credentials file.
	UsesRole bool
}

type s3Store struct {
	client         minio.Core
	bucket, prefix string // prefix is empty or ends with a slash.
	lockOwner      string
}

// IsS3URL reports whether location has the scheme s3.
func IsS3URL(location string) bool { return strings.HasPrefix(strings.ToLower(location), "s3://") }

// NormalizeS3URL returns the form of location that Store.GetLocation returns.
func NormalizeS3URL(location string) (string, error) {
	parts := strings.FieldsFunc(location[len("s3://"):], func(character rune) bool { return character == '/' })
	if len(parts) == 0 || strings.HasPrefix(location[len("s3://"):], "/") || s3utils.CheckValidBucketName(parts[0]) != nil ||
		strings.Contains(parts[0], ":") || strings.ContainsAny(location, "?\r\n") || slices.Contains(parts, "..") || slices.Contains(parts, ".") {
		return "", fmt.Errorf("got %q: expected s3://BUCKET/PREFIX, with the server's address in --s3-endpoint", location)
	}
	return "s3://" + strings.Join(parts, "/"), nil
}

// NewS3 returns the Store of config. It sends no request.
func NewS3(config S3Config) (Store, error) {
	location, err := NormalizeS3URL(config.URL)
	if err != nil {
		return nil, err
	}
	endpointText := cmp.Or(config.Endpoint, os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com")
	endpoint, err := url.Parse(strings.TrimSpace(endpointText))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.Host == "" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("the S3 endpoint is %q: expected https://HOST[:PORT] or http://HOST[:PORT], without a bucket", endpointText)
	}
	provider := credentials.New(&credentialProvider{usesRole: config.UsesRole})
	if !config.UsesRole {
		if _, err := provider.GetWithContext(nil); err != nil {
			return nil, err
		}
	}
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds: provider, Secure: endpoint.Scheme == "https", Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
		Transport: validatingTransport{transport}, MaxRetries: 1, // The callers retry.
	})
	if err != nil {
		return nil, fmt.Errorf("the S3 endpoint is %q: %w", endpointText, err)
	}
	bucket, prefix, _ := strings.Cut(location[len("s3://"):]+"/", "/")
	return &s3Store{*client, bucket, prefix, rand.Text()}, nil
}

func (s *s3Store) GetLocation() string { return strings.TrimSuffix("s3://"+s.bucket+"/"+s.prefix, "/") }

func (s *s3Store) CreateRoot() error { return nil }

func getTransferTimeout(size int64) time.Duration {
	return requestTimeout + time.Duration(size/minTransferRate)*time.Second
}

// convertError classifies the failure of an operation on name. It does not wrap a context's error, which is a request's own timeout.
func (s *s3Store) convertError(operation, name string, err error) error {
	if err == nil || errors.Is(err, ErrCorrupt) {
		return err
	}
	response, location := minio.ToErrorResponse(err), FormatLocation(s, name)
	switch status := response.StatusCode; {
	case response.Code == minio.NoSuchBucket:
		return fmt.Errorf("bucket %q does not exist at %s: create it, or check --s3-endpoint", s.bucket, s.client.EndpointURL())
	case response.Code == minio.NoSuchKey:
		return fmt.Errorf("%s is %w", location, ErrNotFound)
	case status == http.StatusPreconditionFailed:
		return fmt.Errorf("%w: %s", ErrLocked, location)
	case status == 0 || status >= http.StatusInternalServerError || response.Code == "RequestTimeout" ||
		slices.Contains([]int{http.StatusRequestTimeout, http.StatusConflict, http.StatusTooManyRequests}, status):
		return fmt.Errorf("%w: %s %s: %v", ErrUnavailable, operation, location, err)
	}
	return fmt.Errorf("%s %s: %s: %w: check the credentials, their permissions and AWS_REGION", operation, location, response.Code, err)
}

func (s *s3Store) PutObject(ctx context.Context, name string, content []byte) error {
	return s.putObject(ctx, name, content, minio.PutObjectOptions{})
}

// putObject sends Content-MD5, which lets the server reject a damaged upload and which a bucket with Object Lock requires.
func (s *s3Store) putObject(ctx context.Context, name string, content []byte, options minio.PutObjectOptions) error {
	ctx, cancel := context.WithTimeout(ctx, getTransferTimeout(int64(len(content))))
	defer cancel()
	digest := md5.Sum(content)
	options.DisableContentSha256 = true
	_, err := s.client.PutObject(ctx, s.bucket, s.prefix+name, bytes.NewReader(content), int64(len(content)),
		base64.StdEncoding.EncodeToString(digest[:]), "", options)
	return s.convertError("write", name, err)
}

func (s *s3Store) GetObject(ctx context.Context, name string, maxSize int64, buffer []byte) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(requestTimeout, cancel)
	defer timer.Stop()
	body, information, _, err := s.client.GetObject(ctx, s.bucket, s.prefix+name, minio.GetObjectOptions{})
	if err != nil {
		return nil, s.convertError("read", name, err)
	}
	defer body.Close()
	timer.Reset(getTransferTimeout(information.Size))
	content, err := readContent(body, FormatLocation(s, name), information.Size, maxSize, buffer)
	return content, s.convertError("read", name, err)
}

// HasObject reads one byte, because the response to a HEAD request has no error code that would prove an absence.
func (s *s3Store) HasObject(ctx context.Context, name string) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var options minio.GetObjectOptions
	_ = options.SetRange(0, 0) // The range is valid.
	body, _, _, err := s.client.GetObject(ctx, s.bucket, s.prefix+name, options)
	if err == nil {
		_, _ = io.CopyN(io.Discard, body, 2) // The connection is reused only after the end of the body.
		return true, body.Close()
	}
	switch response := minio.ToErrorResponse(err); {
	case response.Code == minio.NoSuchKey:
		return false, nil
	case response.StatusCode == http.StatusRequestedRangeNotSatisfiable: // The object is empty.
		return true, nil
	}
	return false, s.convertError("read", name, err)
}

func (s *s3Store) ListDirectory(ctx context.Context, directory, startAfter string) (names []string, err error) {
	options := minio.ListObjectsOptions{Prefix: s.prefix + directory}
	// SeaweedFS omits the subdirectory "NAME/" if start-after is NAME, so the server receives a shorter one.
	if characters := []rune(startAfter); len(characters) > 1 {
		options.StartAfter = options.Prefix + string(characters[:len(characters)-1])
	}
	for object := range s.client.ListObjectsIter(ctx, s.bucket, options) {
		if object.Err != nil {
			return nil, s.convertError("list", directory, object.Err)
		}
		if name := strings.TrimPrefix(object.Key, options.Prefix); name > startAfter {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names, s.convertError("list", directory, ctx.Err()) // The iterator ends silently with ctx.
}

// DeleteObject also sends the name of a directory, because SeaweedFS lists an empty one until it is deleted.
func (s *s3Store) DeleteObject(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return s.convertError("delete", name, s.client.RemoveObject(ctx, s.bucket, s.prefix+name, minio.RemoveObjectOptions{}))
}

func (s *s3Store) AcquireLock(ctx context.Context) (releaseLock func(), err error) {
	var options minio.PutObjectOptions
	options.SetMatchETagExcept("*")
	if err := s.putObject(ctx, LockName, []byte(s.lockOwner), options); errors.Is(err, ErrLocked) {
		// An earlier call may have lost its response.
		if owner, readErr := s.GetObject(ctx, LockName, maxLockSize, nil); errors.Is(readErr, ErrUnavailable) {
			return nil, readErr
		} else if readErr != nil || string(owner) != s.lockOwner {
			return nil, err
		}
	} else if err != nil {
		return nil, err
	}
	return func() { _ = s.DeleteObject(context.Background(), LockName) }, nil // A restore ignores a leftover lock object.
}
