package transport

import (
	"time"

	"github.com/perkv/perkv/internal/admission"
)

// Memory bounds. A send queue counts both the queued bytes and those of the write in progress.
const (
	maxSendQueueBytes = 64 << 20 // For each Peer. Beyond it, calls and messages fail with CODE_NOT_SENT.
	maxPendingCalls   = 1 << slotBits

	replyPauseBytes    = 32 << 20 // Above it, the server stops reading requests from the connection.
	maxReplyQueueBytes = 96 << 20 // Above it, an error replaces each reply larger than smallReplyBytes.
	largeReplyBytes    = 4 << 10  // Larger replies of all connections share serverMemory.unreadReplies.
	smallReplyBytes    = 512

	maxConnections = 16384

	// Blocking handlers follow ServerConfig.MemoryLimit, within these bounds. Batches have a separate budget of the same
	// size, and priority methods one of twice the size. New work is refused once half as many requests are pending. Each
	// of the three budgets has a third of the request bytes.
	memoryPerHandler   = 64 << 10
	minHandlers        = 8192
	maxHandlers        = 131072
	defaultMemoryLimit = 4 << 30

	initialReadBufferBytes = 2 << 10 // Until one read fills it, so that quiet connections stay small.
	readBufferBytes        = 64 << 10
	maxRetainedBufferBytes = 1 << 20 // A larger write buffer is released after its write.
	unchargedBufferBytes   = 8 << 10 // A server's connection keeps this much for reads, and for writes, without a charge.
	writeChunkBytes        = 256 << 10
)

// computeHandlerBudget returns the budget of the methods without priority.
func computeHandlerBudget(memoryLimit int64) handlerBudget {
	return handlerBudget{
		handlerCount: int(min(max(memoryLimit/memoryPerHandler, minHandlers), maxHandlers)),
		requestBytes: int(admission.GetMemoryShares(memoryLimit).Requests / 3),
	}
}

// Timing.
const (
	dialTimeout      = time.Second
	handshakeTimeout = time.Second
	// The server waits longer than the client, so that only a caller that has given up is disconnected.
	serverHandshakeTimeout = 5 * time.Second
	// A write chunk that the peer does not accept within half to all of writeTimeout closes the connection.
	writeTimeout = time.Minute

	minDialInterval = 10 * time.Millisecond
	maxDialInterval = 250 * time.Millisecond
	// A Peer that is down and receives no call for redialDuration stops dialing; its next call waits for a dial.
	redialDuration = 3 * time.Second

	// Silence is counted in sweeps and not in elapsed time, so a pause of this process does not count.
	sweepInterval   = 25 * time.Millisecond
	sweepsPerPing   = 4
	maxSilentSweeps = 24
	// After a packet loss, TCP delivers nothing for several round trips, and a new connection would send a large frame
	// again from its start. So silence may also last silentRoundTripCount round trips, up to maxCongestedSilence.
	silentRoundTripCount = 12
	maxCongestedSilence  = 2400 * time.Millisecond
	// A server that receives bytes sends a pong this often, because a ping may be queued behind a large message.
	pongInterval = 100 * time.Millisecond
	// The first bytes after idleDuration get no pong. In a large cluster most requests follow such a pause, and their
	// replies prove liveness without another packet.
	idleDuration = 250 * time.Millisecond

	// workerIdleTimeout is short, because every garbage collection scans the stacks that an overload has left.
	workerIdleTimeout = time.Second
)
