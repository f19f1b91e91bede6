// Package grpcreply charges the replies that wait in grpc-go's transport, which reports their end only by freeing them.
package grpcreply

import (
	"context"
	"runtime"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"

	"github.com/perkv/perkv/internal/coordinator"
)

// markerCapacity exceeds the size below which package mem ignores a buffer's pool.
const markerCapacity = 2 << 10

// Codec is an encoding.CodecV2 whose large messages count against Budget until they are written or discarded.
type Codec struct {
	encoding.CodecV2
	Budget *coordinator.ReadBudget
}

// Marshal appends an empty buffer, which grpc-go frees after the others.
func (c Codec) Marshal(message any) (mem.BufferSlice, error) {
	data, err := c.CodecV2.Marshal(message)
	if err != nil || data.Len() <= coordinator.UnchargedReplySize {
		return data, err
	}
	_, charge := c.Budget.StartCharge(context.Background())
	_ = charge.AddBytes(data.Len()) // Later reads get the refusal.
	marker := make([]byte, 0, markerCapacity)
	runtime.AddCleanup(&marker, (*coordinator.ReadCharge).Release, charge) // A closed connection may not free it.
	return append(data, mem.NewBuffer(&marker, releasingPool{charge: charge})), nil
}

// releasingPool owns one marker.
type releasingPool struct {
	mem.NopBufferPool
	charge *coordinator.ReadCharge
}

func (p releasingPool) Put(*[]byte) { p.charge.Release() }
