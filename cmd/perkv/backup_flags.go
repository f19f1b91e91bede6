package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize"

	"github.com/perkv/perkv/internal/backup"
	"github.com/perkv/perkv/internal/objectstore"
	"github.com/perkv/perkv/internal/process"
)

const (
	maxBulkConcurrency = 1024
	bulkHeapSize       = 1 << 30 // Page faults on its buffers otherwise take most of the time of a short job.
	maxKeyFileSize     = 4 << 10
)

// locationFlag is an absolute path, or a normalized s3:// URL.
type locationFlag string

func (f *locationFlag) Decode(ctx *kong.DecodeContext) error {
	text, err := popName(ctx, "path")
	if err != nil {
		return err
	}
	location, err := expandPath(text)
	if url := strings.TrimSpace(text); objectstore.IsS3URL(url) {
		location, err = objectstore.NormalizeS3URL(url)
	} else if err != nil {
		err = fmt.Errorf("got %q: expected a path in a mounted file system, or s3://BUCKET/PREFIX: prefix ./ if this is a local name", text)
	} else {
		location = filepath.Clean(location)
	}
	*f = locationFlag(location)
	return err
}

// bulkFlags is embedded in backup and restore.
type bulkFlags struct {
	EncryptionKeyFile string        `type:"path" placeholder:"FILE" help:"Encrypts every object with this key, such as the output of 'openssl rand -hex 32'."`
	S3Endpoint        string        `name:"s3-endpoint" env:"PERKV_S3_ENDPOINT" placeholder:"URL" help:"S3-compatible server. Default: AWS_ENDPOINT_URL, or Amazon S3."`
	S3UseRole         bool          `name:"s3-use-role" env:"PERKV_S3_USE_ROLE" help:"Use the IAM role of the instance, task or pod instead of AWS access keys."`
	Concurrency       int           `placeholder:"COUNT" help:"Ranges in progress at once. Default: 4 for each store, up to 32."`
	RetryTimeout      time.Duration `default:"2m" help:"Time without progress after which the command fails."`
	connectionFlags
	outputFlags
}

func (f *bulkFlags) buildOptions(location locationFlag) (backup.Options, error) {
	if f.Concurrency < 0 || f.Concurrency > maxBulkConcurrency {
		return backup.Options{}, fmt.Errorf("--concurrency is %d: expected 0 (automatic) to %d", f.Concurrency, maxBulkConcurrency)
	}
	if f.RetryTimeout <= 0 {
		return backup.Options{}, fmt.Errorf("--retry-timeout is %s: expected a positive duration", f.RetryTimeout)
	}
	store, err := f.openStore(string(location))
	process.AdviseHugePages(bulkHeapSize)
	printer := &bulkProgressPrinter{progressPrinter: newProgressPrinter()}
	return backup.Options{
		Store: store, Concurrency: f.Concurrency, RetryTimeout: f.RetryTimeout, ReportProgress: printer.printProgress, ReportEvent: printer.printLine,
	}, err
}

func (f *bulkFlags) openStore(location string) (store objectstore.Store, err error) {
	if objectstore.IsS3URL(location) {
		store, err = objectstore.NewS3(objectstore.S3Config{URL: location, Endpoint: f.S3Endpoint, UsesRole: f.S3UseRole})
	} else {
		store = objectstore.NewDirectory(objectstore.NewDiskFS(), location)
	}
	if err != nil || f.EncryptionKeyFile == "" {
		return store, err
	}
	secret, err := readKeyFile(f.EncryptionKeyFile)
	if err == nil {
		store, err = objectstore.WithEncryption(store, secret)
	}
	if err != nil {
		return nil, fmt.Errorf("--encryption-key-file: %w", err)
	}
	return store, nil
}

func readKeyFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	secret, err := io.ReadAll(io.LimitReader(file, maxKeyFileSize+1))
	if len(secret) > maxKeyFileSize {
		return nil, fmt.Errorf("%s has over %d bytes: expected a key, such as the output of `openssl rand -hex 32`", path, maxKeyFileSize)
	}
	return secret, err
}

// printSummary prints the result of a job that began at startTime, after verb.
func (f *bulkFlags) printSummary(verb string, summary backup.Summary, startTime time.Time) error {
	seconds := time.Since(startTime).Seconds()
	report := struct {
		backup.Summary
		Seconds     float64 `json:"seconds"`
		MBPerSecond float64 `json:"mb_per_second"`
	}{summary, seconds, float64(summary.DataSize) / 1e6 / seconds}
	if summary.ChangeCount > 0 {
		return f.printLine(report, "%s a base of %d rows (%s) and %d later changes, up to %s, in %.1f s.", verb, summary.RowCount,
			humanize.Bytes(uint64(summary.DataSize)), summary.ChangeCount, backup.FormatTimestamp(summary.Timestamp), seconds)
	}
	return f.printLine(report, "%s %d rows at timestamp %d: %s in %d files of %s, in %.1f s (%.0f MB/s).",
		verb, summary.RowCount, summary.Timestamp, humanize.Bytes(uint64(summary.DataSize)), summary.FileCount,
		humanize.Bytes(uint64(summary.FileSize)), seconds, report.MBPerSecond)
}

// describeBulkError adds remedy to an interruption or a timeout. It does not wrap such an error, because runSession
// would then name --timeout, which does not apply.
func describeBulkError(err error, remedy string) error {
	switch {
	case errors.Is(err, context.Canceled):
		return fmt.Errorf("interrupted (%v): %s", err, remedy)
	case errors.Is(err, context.DeadlineExceeded):
		return fmt.Errorf("no progress within --retry-timeout (%v): check `perkv status`: %s", err, remedy)
	}
	return err
}

// bulkProgressPrinter prints the bytes that a phase has processed, and its share of the whole.
type bulkProgressPrinter struct {
	*progressPrinter
	last backup.Progress
}

func (p *bulkProgressPrinter) printProgress(progress backup.Progress) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isNewPhase, isLast := progress.Phase != p.last.Phase || p.last.Fraction == 1, progress.Fraction == 1
	if !isNewPhase && progress.Fraction < p.last.Fraction {
		return // Reports from concurrent workers arrive out of order.
	}
	if p.last = progress; isNewPhase {
		p.lastLogTime = time.Now()
	}
	if p.isTerminal || isLast || time.Since(p.lastLogTime) >= logProgressInterval {
		p.lastLogTime = time.Now()
		p.printText(isLast || !p.isTerminal, fmt.Sprintf("%s: %s (%d%%)", progress.Phase, humanize.Bytes(uint64(progress.Size)), int(100*progress.Fraction)))
	}
}

func (p *bulkProgressPrinter) printLine(line string) {
	p.printEvent("%s %s", time.Now().UTC().Format(time.RFC3339), line)
}
