package store

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/metaclient"
	"github.com/perkv/perkv/internal/syncutil"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// addressRefreshInterval bounds how long a store uses the former address of a peer that has moved.
const addressRefreshInterval = 5 * time.Second

const addressPollInterval = 5 * time.Millisecond

// addressBook caches the addresses of the nodes that the store has asked for.
type addressBook struct {
	meta *metaclient.Client
	wake chan struct{}

	mutex     sync.RWMutex
	addresses map[kv.NodeID]string // An empty address is being fetched.
}

func newAddressBook(meta *metaclient.Client) *addressBook {
	return &addressBook{meta: meta, wake: make(chan struct{}, 1), addresses: make(map[kv.NodeID]string)}
}

// getAddress returns the address of nodeID, or "" while it is fetched in the background.
func (b *addressBook) getAddress(nodeID kv.NodeID) string {
	b.mutex.RLock()
	address := b.addresses[nodeID]
	b.mutex.RUnlock()
	if address != "" {
		return address
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if _, isRequested := b.addresses[nodeID]; !isRequested {
		b.addresses[nodeID] = ""
		syncutil.SendSignal(b.wake)
	}
	return b.addresses[nodeID]
}

// waitForAddress is getAddress with a short wait for the look-up.
func (b *addressBook) waitForAddress(ctx context.Context, nodeID kv.NodeID) string {
	for deadline := time.Now().Add(addressRefreshInterval); ; time.Sleep(addressPollInterval) {
		if address := b.getAddress(nodeID); address != "" || ctx.Err() != nil || time.Now().After(deadline) {
			return address
		}
	}
}

func (b *addressBook) refreshAddresses(ctx context.Context) {
	for {
		select {
		case <-b.wake:
		case <-time.After(addressRefreshInterval):
		case <-ctx.Done():
			return
		}
		b.fetchAddresses(ctx)
	}
}

// fetchAddresses updates every address. They stay as they are if meta does not answer.
func (b *addressBook) fetchAddresses(ctx context.Context) {
	b.mutex.RLock()
	request := &pb.GetNodesRequest{NodeIds: slices.Collect(maps.Keys(b.addresses))}
	b.mutex.RUnlock()
	response := new(pb.GetNodesResponse)
	if b.meta.Call(ctx, transport.MethodGetNodes, request, response) != nil {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, node := range response.Nodes {
		b.addresses[node.NodeId] = node.Address
	}
}
