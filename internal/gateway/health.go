package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	healthPath          = "/health"
	maxHealthProbeCount = 8
)

// serveHealth responds with 200 if the gateway can read from some range, and otherwise with 503 and the cause. An unavailable range
// affects all gateways alike, so it must not make a load balancer remove them.
func (s *service) serveHealth(writer http.ResponseWriter, request *http.Request) {
	ctx, cancel := s.limitTime(request.Context())
	defer cancel()
	if err := s.readAnyRange(ctx); err != nil {
		http.Error(writer, "the gateway cannot reach the cluster: "+err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(writer, "ok")
}

// readAnyRange returns nil once a store has answered a read at a new snapshot, or has rejected it for load.
func (s *service) readAnyRange(ctx context.Context) error {
	database, err := s.getClient(ctx)
	if err != nil {
		return err
	}
	snapshot, err := database.OpenSnapshot(ctx)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	routes, err := s.router.ListRoutes(ctx, nil)
	if err != nil {
		return err
	}
	var probes sync.WaitGroup
	defer probes.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	keys := selectProbeKeys(routes)
	results := make(chan error, len(keys))
	for _, key := range keys {
		probes.Go(func() {
			_, _, err := snapshot.GetValue(ctx, key)
			results <- err
		})
	}
	for range keys {
		if err = <-results; err == nil || errors.Is(err, client.ErrOverloaded) {
			return nil
		}
	}
	return err
}

// selectProbeKeys returns the first key of up to maxHealthProbeCount ranges with different leaders.
func selectProbeKeys(routes []*pb.RangeRoute) (keys [][]byte) {
	isProbed := map[kv.NodeID]bool{}
	for _, route := range routes {
		if isProbed[route.LeaderNodeId] || len(keys) == maxHealthProbeCount {
			continue
		}
		key := route.Range.StartKey
		if len(key) == 0 {
			key = []byte{0}
		}
		keys, isProbed[route.LeaderNodeId] = append(keys, key), true
	}
	return keys
}
