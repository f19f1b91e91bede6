package tikvcompat

import (
	"container/list"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/tikvpb"
	"golang.org/x/sync/semaphore"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/grpcreply"
	"github.com/perkv/perkv/internal/grpcrequest"
)

const (
	// A stream stops receiving while its unanswered commands exceed maxPendingSize. Each counts for its encoded size
	// plus commandOverhead, which stands for its goroutine and bounds their number to 4,096.
	maxPendingSize  = 128 << 20
	commandOverhead = 32 << 10
	// A full stream cancels up to evictionCount commands that have run for minEvictionAge, oldest first. The protocol has
	// no cancellation, so abandoned commands for an unavailable range would otherwise block all other ranges.
	evictionCount    = 256
	minEvictionAge   = 250 * time.Millisecond
	evictionInterval = 25 * time.Millisecond

	maxResponseCount = 128     // Of one message.
	maxResponseSize  = 1 << 20 // A message takes no further response beyond this size.
)

// preventEvictionKey is the context key of a func() after which a full stream no longer cancels the command. A one-phase prewrite calls
// it before it commits. Until then its cancellation is a definite failure.
type preventEvictionKey struct{}

// streamCommand is one entry of a BatchCommands stream.
type streamCommand struct {
	id       uint64
	size     int64
	request  *commandRequest
	response *commandResponse

	startTime time.Time
	cancel    context.CancelFunc
	charge    *admission.MemoryCharge // Released once the response is sent or discarded.
}

// commandStream runs the commands of one stream concurrently, and answers them in the order in which they finish.
type commandStream struct {
	service *storeService
	stream  tikvpb.Tikv_BatchCommandsServer
	ctx     context.Context
	fail    context.CancelCauseFunc

	capacity *semaphore.Weighted
	finished chan *streamCommand // A send never blocks, because capacity bounds the unanswered commands.

	mutex     sync.Mutex // Orders the start of a worker with the end of the stream.
	workers   sync.WaitGroup
	evictable list.List // Of running *streamCommand, oldest first. Guarded by mutex.
}

// BatchCommands ends at the first command without an answer. The client then repeats its pending commands, which are
// idempotent.
func (s *storeService) BatchCommands(stream tikvpb.Tikv_BatchCommandsServer) error {
	c := &commandStream{
		service: s, stream: stream, capacity: semaphore.NewWeighted(maxPendingSize),
		finished: make(chan *streamCommand, maxPendingSize/commandOverhead),
	}
	c.ctx, c.fail = context.WithCancelCause(stream.Context())
	go func() { c.fail(c.receiveCommands()) }() // A pending Recv ends only when this method returns.
	err := c.sendResponses()
	c.mutex.Lock()
	c.fail(err)
	c.mutex.Unlock()
	c.workers.Wait()
	for len(c.finished) > 0 {
		(<-c.finished).charge.Release()
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func (c *commandStream) receiveCommands() error {
	budget := c.service.streamBudget.OpenStream()
	for {
		err := c.receiveMessage(admission.NewStreamCharge(budget))
		if errors.Is(err, grpcrequest.ErrEndOfStream) {
			_ = c.capacity.Acquire(c.ctx, maxPendingSize) // Waits for the last responses, or for a failure.
			return io.EOF
		}
		if err != nil {
			return err
		}
	}
}

func (c *commandStream) receiveMessage(charge *admission.StreamCharge) error {
	defer charge.ReleaseReference()
	message := &tikvpb.BatchCommandsRequest{}
	if err := c.service.receiveRequest(c.ctx, charge, message); err != nil {
		return err
	}
	if len(message.Requests) != len(message.RequestIds) {
		return status.Errorf(codes.InvalidArgument, "message has %d requests and %d request_ids: expected equal counts",
			len(message.Requests), len(message.RequestIds))
	}
	for index, request := range message.Requests {
		size := int64(min(request.Size()+commandOverhead, maxPendingSize))
		if err := c.acquireCapacity(size); err != nil {
			return err
		}
		c.startCommand(&streamCommand{id: message.RequestIds[index], size: size, request: request}, charge)
	}
	return nil
}

func (c *commandStream) acquireCapacity(size int64) error {
	for !c.capacity.TryAcquire(size) {
		c.evictCommands()
		ctx, cancel := context.WithTimeout(c.ctx, evictionInterval)
		err := c.capacity.Acquire(ctx, size)
		if cancel(); err == nil || c.ctx.Err() != nil {
			return err
		}
	}
	return nil
}

// evictCommands spares a stream that a few large commands have filled.
func (c *commandStream) evictCommands() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for range min(evictionCount, c.evictable.Len()-evictionCount) {
		oldest := c.evictable.Front()
		if time.Since(oldest.Value.(*streamCommand).startTime) < minEvictionAge {
			return
		}
		c.evictable.Remove(oldest).(*streamCommand).cancel()
	}
}

func (c *commandStream) startCommand(command *streamCommand, messageCharge *admission.StreamCharge) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ctx.Err() != nil {
		return
	}
	ctx, cancel := context.WithCancel(c.ctx)
	command.startTime, command.cancel = time.Now(), cancel
	ctx, command.charge = c.service.readBudget.StartCharge(ctx)
	var element *list.Element
	if command.request.GetCommit() == nil { // A cancelled commit would fail the stream (invariant 2).
		element = c.evictable.PushBack(command)
	}
	preventEviction := func() {
		if element != nil {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.evictable.Remove(element)
		}
	}
	if command.request.GetPrewrite().GetTryOnePc() {
		ctx = context.WithValue(ctx, preventEvictionKey{}, preventEviction)
	}
	messageCharge.AddReference()
	c.workers.Go(func() {
		defer cancel()
		var err error
		command.response, err = c.service.executeCommand(ctx, command.request)
		command.request = nil
		messageCharge.ReleaseReference()
		preventEviction()
		if command.response.Size() < commandOverhead { // An error holds no rows, and must not wait for earlier responses.
			command.charge.Release()
		}
		if err != nil {
			c.fail(err)
		} else {
			c.finished <- command
		}
	})
}

// sendResponses puts the commands that have finished during one send into the next message.
func (c *commandStream) sendResponses() error {
	for {
		var command *streamCommand
		select {
		case command = <-c.finished:
		case <-c.ctx.Done():
			return context.Cause(c.ctx)
		}
		count := min(1+len(c.finished), maxResponseCount)
		message := &tikvpb.BatchCommandsResponse{
			Responses: make([]*commandResponse, 0, count), RequestIds: make([]uint64, 0, count),
		}
		responseSize, releasedSize := 0, int64(0)
		charges := make([]*admission.MemoryCharge, 0, maxResponseCount)
		for ; ; command = <-c.finished {
			charges = append(charges, command.charge)
			message.Responses = append(message.Responses, command.response)
			message.RequestIds = append(message.RequestIds, command.id)
			responseSize, releasedSize = responseSize+command.response.Size(), releasedSize+command.size
			if len(message.Responses) == count || responseSize > maxResponseSize {
				break
			}
		}
		err := c.stream.SendMsg(grpcreply.NewReply(c.ctx, message))
		for _, charge := range charges {
			charge.Release()
		}
		if err != nil {
			return err
		}
		c.capacity.Release(releasedSize)
	}
}
