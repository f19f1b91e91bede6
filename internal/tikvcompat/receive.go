package tikvcompat

import (
	"compress/gzip"
	"context"
	"errors"
	"io"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/grpcrequest"
)

// This file charges the requests before it allocates them. The generated handlers cannot.

const (
	receiveChunkSize = 64 << 10
	// Requests of minSerialSize bytes are inspected one at a time, so that they leave processors to the others.
	minSerialSize = 1 << 20
)

var errRequestTooLarge = status.Errorf(codes.ResourceExhausted, "the request exceeds %d bytes", maxMessageSize)

// receiveRequest is RecvMsg for the grpc-go stream of ctx.
func (s *storeService) receiveRequest(ctx context.Context, charge requestCharge, request any) error {
	message, err := grpcrequest.OpenMessage(ctx)
	if err != nil {
		return err
	}
	if message.Size > maxMessageSize {
		return errRequestTooLarge
	}
	var data []byte
	if message.IsCompressed {
		data, err = decompressRequest(ctx, message, charge)
	} else if err = charge.ChargeContent(ctx, message.Size, false); err == nil {
		data = make([]byte, message.Size)
		for offset := 0; offset < len(data) && err == nil; offset += receiveChunkSize {
			_, err = io.ReadFull(message, data[offset:min(offset+receiveChunkSize, len(data))])
		}
	}
	if err != nil {
		return err
	}
	overhead, err := s.inspectRequest(ctx, data, request)
	if err != nil {
		return status.Error(codes.ResourceExhausted, err.Error())
	}
	if err := charge.ChargeDecoding(ctx, int(overhead)); err != nil {
		return err
	}
	if err := decodeMessage(data, request); err != nil {
		return status.Errorf(codes.InvalidArgument, "decode the request: %v", err)
	}
	return nil
}

func (s *storeService) inspectRequest(ctx context.Context, data []byte, request any) (overhead int64, err error) {
	if len(data) >= minSerialSize {
		if err := s.inspectionSlot.Acquire(ctx, 1); err != nil {
			return 0, err
		}
		defer s.inspectionSlot.Release(1)
	}
	return estimateDecodingOverhead(data, request)
}

// decompressRequest starts with a chunk that is too small to be charged, so that small requests are never refused.
func decompressRequest(ctx context.Context, compressed io.Reader, charge requestCharge) ([]byte, error) {
	content, err := gzip.NewReader(compressed)
	var chunks mem.BufferSlice
	for size, chunkSize := 0, admission.UnchargedReplySize; err == nil; chunkSize = receiveChunkSize {
		if err := charge.ChargeContent(ctx, chunkSize, true); err != nil {
			return nil, err
		}
		chunk := make([]byte, 0, chunkSize)
		for readSize := 0; err == nil && len(chunk) < chunkSize; chunk = chunk[:len(chunk)+readSize] {
			readSize, err = content.Read(chunk[len(chunk):chunkSize]) // io.ReadFull would hide a truncation.
		}
		if chunks, size = append(chunks, mem.SliceBuffer(chunk)), size+len(chunk); size > maxMessageSize {
			return nil, errRequestTooLarge
		}
	}
	if !errors.Is(err, io.EOF) {
		return nil, status.Errorf(codes.Internal, "decompress the request: %v", err)
	}
	return chunks.Materialize(), nil
}
