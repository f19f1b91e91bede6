// Package grpcreply charges the replies that wait in grpc-go's transport, which reports their end only by freeing them.
package grpcreply

import (
	"runtime"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"

	"github.com/perkv/perkv/internal/admission"
)

// markerCapacity exceeds the size below which package mem ignores a buffer's pool.
const markerCapacity = 2 << 10

// Codec is an encoding.CodecV2. A large *Reply counts against Budget until it is written or discarded.
type Codec struct {
	encoding.CodecV2
	Budget *admission.MemoryBudget
}

// Marshal appends an empty buffer, which grpc-go frees after the others.
func (c Codec) Marshal(message any) (mem.BufferSlice, error) {
	reply, isReply := message.(*Reply)
	if !isReply {
		return c.CodecV2.Marshal(message)
	}
	data, err := c.CodecV2.Marshal(reply.message)
	if err != nil || data.Len() <= admission.UnchargedReplySize {
		return data, err
	}
	pool := releasingPool{connection: reply.connection, charge: reply.connection.addCharge(c.Budget, data.Len())}
	marker := make([]byte, 0, markerCapacity)
	runtime.AddCleanup(&marker, (*admission.MemoryCharge).Release, pool.charge) // A stream that was just reset may not free it.
	return append(data, mem.NewBuffer(&marker, pool)), nil
}

// releasingPool owns one marker.
type releasingPool struct {
	mem.NopBufferPool
	connection *Connection
	charge     *admission.MemoryCharge
}

func (p releasingPool) Put(*[]byte) { p.connection.releaseCharge(p.charge) }
