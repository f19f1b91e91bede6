package transport

import (
	"context"
	"errors"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/syncutil"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// MessagePointer constrains a type parameter to a Message that is a *T.
type MessagePointer[T any] interface {
	*T
	Message
}

// Handler serves one method. A request from the local Pool is the caller's own object, so a handler must not modify a
// request or use it after the reply.
type Handler[Request, Response any] struct {
	// Serve runs on a pooled goroutine and may block. ctx ends when the connection closes, and at the request's deadline.
	Serve func(ctx context.Context, request *Request, response *Response) error
	// ServeWithMemory replaces Serve for a method whose replies may be large.
	ServeWithMemory func(ctx context.Context, request *Request, response *Response, memory *ReplyMemory) error
	// ServeInline, if not nil, is tried first for remote requests, on the connection's reader goroutine. It must not
	// block. It returns true if it has called, or will call, responder.Reply, and false to pass the request to Serve.
	// The requests that it retains are bounded only if an admission.Shedder has admitted them.
	ServeInline func(request *Request, responder Responder) bool

	// ResetRequest and ResetResponse, if not nil, let the server reuse the messages of remote calls. Each empties its
	// message and may keep its memory. The handler must then not retain the message, or its repeated fields, after it
	// returns. The bytes that a request's fields refer to are never reused.
	ResetRequest  func(*Request)
	ResetResponse func(*Response)
}

// messagePool supplies empty messages. It reuses them only if reset is not nil.
type messagePool[T any] struct {
	reset func(*T)
	pool  syncutil.Pool[T]
}

func (p *messagePool[T]) acquireMessage() *T {
	if p.reset != nil {
		return p.pool.Get()
	}
	return new(T)
}

func (p *messagePool[T]) releaseMessage(message *T) {
	if p.reset != nil {
		p.reset(message)
		p.pool.Put(message)
	}
}

// methodHandler is a Handler without its type parameters.
type methodHandler struct {
	serveRemote  func(payload []byte, responder Responder)
	checkRequest func(payload []byte, responder Responder) error // Decodes and authorizes a request without serving it.
	acceptsLocal func(request, response Message) bool
	serveLocal   func(ctx context.Context, request, response Message) error
}

// Handle registers handler for method.
func Handle[Request, Response any, RequestPointer MessagePointer[Request], ResponsePointer MessagePointer[Response]](
	server *Server, method Method, handler Handler[Request, Response],
) {
	requests, responses := &messagePool[Request]{reset: handler.ResetRequest}, &messagePool[Response]{reset: handler.ResetResponse}
	hasServe := handler.Serve != nil || handler.ServeWithMemory != nil
	serve := func(ctx context.Context, c *serverConnection, request *Request, response *Response) (*ReplyMemory, error) {
		if handler.Serve != nil {
			return nil, handler.Serve(ctx, request, response)
		}
		memory := &ReplyMemory{server: server, connection: c}
		return memory, handler.ServeWithMemory(ctx, request, response, memory)
	}
	serveJob := func(ctx context.Context, request Message, responder Responder) {
		if isExpirable(method) && ctx.Err() != nil {
			responder.Reply(nil, ErrRequestExpired)
			requests.releaseMessage(request.(RequestPointer))
			return
		}
		response := responses.acquireMessage()
		memory, err := serve(ctx, responder.connection, request.(RequestPointer), response)
		responder.Reply(ResponsePointer(response), err)
		responses.releaseMessage(response)
		requests.releaseMessage(request.(RequestPointer))
		memory.releaseAfterReply()
	}
	server.handlers[method].Store(&methodHandler{
		serveRemote: func(payload []byte, responder Responder) {
			request := RequestPointer(requests.acquireMessage())
			err := decodeRequest(payload, request, responder)
			switch {
			case err != nil:
			case handler.ServeInline != nil && handler.ServeInline(request, responder):
				requests.releaseMessage(request)
			case !hasServe:
				err = newNoHandlerError(method)
			default:
				err = server.workers.submitJob(job{serveJob, responder.getRequestContext(), request, len(payload), responder})
			}
			if err != nil {
				responder.Reply(nil, err)
			}
		},
		checkRequest: func(payload []byte, responder Responder) error {
			return decodeRequest(payload, RequestPointer(new(Request)), responder)
		},
		acceptsLocal: func(request, response Message) bool {
			_, isRequest := request.(RequestPointer)
			_, isResponse := response.(ResponsePointer)
			return isRequest && isResponse && hasServe
		},
		serveLocal: func(ctx context.Context, request, response Message) error {
			memory, err := serve(ctx, nil, request.(RequestPointer), response.(ResponsePointer))
			memory.releaseAfterReply()
			return err
		},
	})
}

func decodeRequest(payload []byte, request Message, responder Responder) error {
	if err := request.UnmarshalVTUnsafe(payload); err != nil {
		return kv.NewError(pb.Code_CODE_INVALID_ARGUMENT, "decode request of method %d: %v", responder.method, err)
	}
	return authorizeRequest(responder.connection.role, responder.method, request)
}

func newNoHandlerError(method Method) error {
	code := pb.Code_CODE_UNAVAILABLE
	if method == MethodForward { // The target has not seen the request, so it would accept a duplicate that is forwarded later.
		code = pb.Code_CODE_OUTCOME_UNKNOWN
	}
	return kv.NewError(code, "the node has not finished starting, or is not the kind of node (meta "+
		"member or store) that the request needs: see its /health, and check the address (method %d)", method)
}

// convertHandlerError returns the error that the caller receives. An interrupted handler may have had an effect.
func convertHandlerError(err error) *pb.Error {
	coded := kv.ConvertError(err)
	isInterrupted := errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded)
	if isInterrupted && coded.Code == pb.Code_CODE_INTERNAL {
		return kv.NewError(pb.Code_CODE_OUTCOME_UNKNOWN, "handler interrupted: %v", err)
	}
	return coded
}

// HandleFunc is Handle for a Handler that has only Serve.
func HandleFunc[Request, Response any, RequestPointer MessagePointer[Request],
	ResponsePointer MessagePointer[Response],
](server *Server, method Method, serve func(context.Context, *Request, *Response) error) {
	Handle[Request, Response, RequestPointer, ResponsePointer](server, method, Handler[Request, Response]{Serve: serve})
}
