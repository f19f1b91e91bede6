package main

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/transport"
)

func TestScanCommandPassesEmptyPagesThatOutlastTheTimeout(t *testing.T) {
	testcluster.RunSimulated(t, testcluster.Config{}, func(t *testing.T, cluster *testcluster.Cluster) {
		for _, key := range []string{"b", "c", "d", "e"} { // Each range yields one page.
			if err := cluster.SplitRange(t.Context(), []byte(key)); err != nil {
				t.Fatal(err)
			}
		}
		database := cluster.MustNewClient(t)
		if _, err := database.ExecuteBatch(t.Context(), client.AddInt64([]byte("z"), 1)); err != nil {
			t.Fatal(err)
		}
		command := &scanCommand{KeysOnly: true}
		command.Timeout = time.Second
		cluster.Network.SetFilter(func(_, _ string, frame simnet.FrameInfo) simnet.Action {
			if frame.Method == transport.MethodScan && frame.Kind == transport.FrameReply {
				return simnet.Action{Delay: command.Timeout / 4}
			}
			return simnet.Action{}
		})
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		timer := time.AfterFunc(command.Timeout, cancel)
		defer timer.Stop()
		var output strings.Builder
		if err := command.printRows(ctx, database, &output, timer); err != nil || output.String() != "z\n" {
			t.Fatalf("output=%q, error=%v: expected the key z", output.String(), err)
		}
	})
}
