package testcluster

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/perkv/perkv/internal/metaclient"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// StartDeclaringLostStores acts as the operator of a cluster whose disks are wiped: until stop is called, it declares
// each replaced store lost for which the status names that command.
func StartDeclaringLostStores(meta *metaclient.Client) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var goroutine sync.WaitGroup
	goroutine.Go(func() {
		for retry.Sleep(ctx, time.Second) == nil {
			status := &pb.GetStatusResponse{}
			_ = meta.Call(ctx, transport.MethodGetStatus, &pb.Empty{}, status) // The next iteration repeats a failed call.
			problems := strings.Join(status.Problems, "\n")
			for _, store := range status.Stores {
				command := fmt.Sprintf("`perkv node declare-lost %d`", store.NodeId)
				if store.State == "replaced" && strings.Contains(problems, command) {
					request := &pb.DeclareNodeLostRequest{NodeId: store.NodeId}
					_ = meta.Call(ctx, transport.MethodDeclareNodeLost, request, &pb.Empty{})
				}
			}
		}
	})
	return func() {
		cancel()
		goroutine.Wait()
	}
}
