//go:build linux

package benchmarks

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/process"
	gatewaypb "github.com/perkv/perkv/proto/gateway"
)

var (
	feedRate       = flag.Int("feed-rate", 0, "transfers per second of BenchmarkFeedBesideWallet (default: closed loop)")
	feedRangeCount = flag.Int("feed-range-count", 24, "ranges of BenchmarkFeedBesideWallet")
	feedDuration   = flag.Duration("feed-duration", 8*time.Second, "duration of each wallet mix of the feed's benchmarks")
)

func (c *cluster) fetchTimestamp(b *testing.B) client.Timestamp {
	snapshot, err := c.OpenSnapshot(b.Context())
	requireNoError(b, err)
	defer snapshot.Close()
	return snapshot.GetTimestamp()
}

// BenchmarkFeedBesideWallet alternates runs of the wallet mix without a feed, with one, and with previous values.
func BenchmarkFeedBesideWallet(b *testing.B) {
	c := startCluster(b, clusterConfig{})
	flags := []string{"--wallet-count=1000000", fmt.Sprint("--range-count=", *feedRangeCount), fmt.Sprint("--rate=", *feedRate)}
	c.runWalletProcess(b, append(flags, "--duration=2s")...)
	for range 3 {
		for _, name := range []string{"NoFeed", "Feed", "PreviousValues"} {
			b.Run(name, func(b *testing.B) {
				ctx, cancel := context.WithCancel(b.Context())
				defer cancel()
				lagResults, startCPU := make(chan []time.Duration, 1), process.GetCPUTime()
				if name != "NoFeed" {
					go func() { lagResults <- c.measureLags(ctx, b, name == "PreviousValues") }()
				}
				result := c.runWalletProcess(b, append(flags, fmt.Sprint("--duration=", *feedDuration))...)
				cancel()
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(result.TransfersPerSecond, "transfers/s")
				b.ReportMetric(result.TransferP99MS, "p99-ms")
				b.ReportMetric(result.ReadP99MS, "read-p99-ms")
				b.ReportMetric(result.ServerCPUPerTransfer, "server-us/transfer")
				if name != "NoFeed" {
					lags := <-lagResults
					b.ReportMetric(float64((process.GetCPUTime()-startCPU).Microseconds())/float64(result.TransferCount), "consumer-us/transfer")
					b.ReportMetric(float64(lags[len(lags)/2].Milliseconds()), "lag-p50-ms")
					b.ReportMetric(float64(lags[len(lags)-1].Milliseconds()), "lag-max-ms")
				}
			})
		}
	}
}

// measureLags returns, in ascending order, the age of the cursor at the arrival of each batch until ctx ends. That is the
// longest delay of any change in the batch.
func (c *cluster) measureLags(ctx context.Context, b *testing.B, includesPreviousValue bool) (lags []time.Duration) {
	cursorTime := time.Now()
	for batch, err := range c.WatchChanges(ctx, nil, nil, client.WatchOptions{IncludePreviousValue: includesPreviousValue}) {
		if err != nil && ctx.Err() == nil {
			b.Error(err)
		}
		lags, cursorTime = append(lags, time.Since(cursorTime)), batch.ResolvedTS.GetTime()
	}
	slices.Sort(lags)
	return lags
}

// BenchmarkFeedCatchUp reads backlogs through each front end. Its CPU times omit the gateway and the command.
func BenchmarkFeedCatchUp(b *testing.B) {
	c := startCluster(b, clusterConfig{hasGateway: true})
	intervals := map[string]client.WatchOptions{}
	recordInterval := func(name string, write func()) {
		afterTS := c.fetchTimestamp(b)
		write()
		intervals[name] = client.WatchOptions{After: afterTS, Until: c.fetchTimestamp(b)}
	}
	recordInterval("Load", func() { c.runWalletProcess(b, "--wallet-count=1000000", "--rate=1", "--duration=1s") })
	recordInterval("Small", func() { c.runWalletProcess(b, "--wallet-count=1000000", "--rate=250", "--duration=1s") })
	recordInterval("Large", func() { c.runWalletProcess(b, "--wallet-count=1000000", fmt.Sprint("--duration=", 3**feedDuration)) })
	recordInterval("OneTransaction", func() {
		requireNoError(b, c.writeRows(b.Context(), table{"feed0", 100}, 0, kv.MaxTransactionKeyCount, setRow))
	})
	for _, name := range []string{"Small", "Load", "Large", "OneTransaction"} {
		options := intervals[name]
		expectedCount := c.countWithClient(b, options)
		for _, frontEnd := range []struct {
			name         string
			countChanges func(*testing.B, client.WatchOptions) int
		}{{"Client", c.countWithClient}, {"GRPC", c.countWithGRPC}, {"JSON", c.countWithJSON}, {"CLI", c.countWithCLI}} {
			c.runCase(b, name+"/"+frontEnd.name, "change", expectedCount, func(b *testing.B) {
				if count := frontEnd.countChanges(b, options); count != expectedCount {
					b.Fatalf("change_count=%d: expected %d", count, expectedCount)
				}
				b.ReportMetric(float64(expectedCount), "changes")
			})
		}
	}
}

func (c *cluster) countWithClient(b *testing.B, options client.WatchOptions) (count int) {
	for batch, err := range c.WatchChanges(b.Context(), nil, nil, options) {
		requireNoError(b, err)
		count += len(batch.Changes)
	}
	return count
}

func (c *cluster) countWithGRPC(b *testing.B, options client.WatchOptions) (count int) {
	protocols := &http.Protocols{}
	protocols.SetUnencryptedHTTP2(true)
	httpClient := &http.Client{Transport: &http.Transport{Protocols: protocols}}
	stream, err := gatewaypb.NewGatewayClient(httpClient, "http://"+c.processes.GatewayAddress, connect.WithGRPC()).
		WatchChanges(b.Context(), &gatewaypb.WatchRequest{AfterTs: uint64(options.After), UntilTs: uint64(options.Until)})
	requireNoError(b, err)
	defer stream.Close()
	for stream.Receive() {
		count += len(stream.Msg().Changes)
	}
	requireNoError(b, stream.Err())
	return count
}

func (c *cluster) countWithJSON(b *testing.B, options client.WatchOptions) (count int) {
	caller := gatewaypb.NewGatewayClient(http.DefaultClient, "http://"+c.processes.GatewayAddress, connect.WithProtoJSON())
	request := &gatewaypb.WatchRequest{AfterTs: uint64(options.After), UntilTs: uint64(options.Until)}
	for request.AfterTs < request.UntilTs {
		page, err := caller.WatchPage(b.Context(), request)
		requireNoError(b, err)
		request.AfterTs, request.SkipCount, count = page.ResolvedTs, page.PendingCount, count+len(page.Changes)
	}
	return count
}

func (c *cluster) countWithCLI(b *testing.B, options client.WatchOptions) (count int) {
	command := exec.CommandContext(b.Context(), c.options.Executable, "watch", "--endpoints", strings.Join(c.processes.Endpoints, ","),
		fmt.Sprint("--after=", options.After), fmt.Sprint("--until=", options.Until))
	output, err := command.StdoutPipe()
	requireNoError(b, err)
	requireNoError(b, command.Start())
	lines := bufio.NewScanner(output)
	for lines.Scan() {
		if !bytes.HasPrefix(lines.Bytes(), []byte("resolved")) {
			count++
		}
	}
	requireNoError(b, errors.Join(lines.Err(), command.Wait()))
	return count
}
