package gateway

import (
	"bufio"
	"bytes"
	"compress/flate"
	"compress/gzip"
	"compress/zlib"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"

	"github.com/andybalholm/brotli"
	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/status"
)

// This file finds the transactions of a compressed request, which the gateway always refuses (invariant 4).

const (
	gzipEncoding    = "gzip"
	magicSize       = 4         // The bytes that identify a format.
	maxSearchedSize = 256 << 20 // Of the content of one request. It holds the largest transaction in base64.
	// Formats other than gzip and deflate need a window of up to maxWindowSize, so only maxDecoderCount run at a time.
	maxWindowSize   = 16 << 20
	maxDecoderCount = 8
)

var (
	errCompressed       = errors.New("the request is compressed: expected no compression")
	errCompressedStream = status.Error(codes.Unimplemented, errCompressed.Error())
)

// refusedCompressor makes grpc-go pass a request with its name to admitStream, which could otherwise not read it.
type refusedCompressor string

func (c refusedCompressor) Name() string                             { return string(c) }
func (refusedCompressor) Compress(io.Writer) (io.WriteCloser, error) { return nil, errCompressed }
func (refusedCompressor) Decompress(io.Reader) (io.Reader, error)    { return nil, errCompressed }

func init() { // grpc-go has only a global registry, which it reads without a lock.
	for _, name := range []refusedCompressor{"br", "deflate", "lz4", "s2", "snappy", "zstd"} {
		encoding.RegisterCompressor(name)
	}
}

func isCompression(name string) bool { return name != "" && name != "identity" }

// getStreamEncoding returns the header grpc-encoding of the grpc-go stream of ctx.
func getStreamEncoding(ctx context.Context) string {
	return grpc.ServerTransportStreamFromContext(ctx).(interface{ RecvCompress() string }).RecvCompress()
}

// newSmallDecoder returns nil unless the input has the magic of gzip, or name is "deflate", with or without a zlib header.
func newSmallDecoder(compressed io.Reader, magic []byte, name string) (io.Reader, error) {
	switch {
	case bytes.HasPrefix(magic, []byte("\x1f\x8b")):
		return gzip.NewReader(compressed)
	case name != "deflate":
		return nil, nil
	case len(magic) >= 2 && magic[0]&0x0f == 8 && (int(magic[0])<<8|int(magic[1]))%31 == 0: // RFC 1950.
		return zlib.NewReader(compressed)
	}
	return flate.NewReader(compressed), nil
}

// newLargeDecoder is newSmallDecoder for the formats with a large window. No decoder starts a goroutine.
func newLargeDecoder(compressed *bufio.Reader, magic []byte, name string) (io.Reader, error) {
	switch {
	case string(magic) == "\x28\xb5\x2f\xfd":
		return zstd.NewReader(limitZstdWindow(compressed), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxWindowSize))
	case string(magic) == "\x04\x22\x4d\x18":
		return lz4.NewReader(compressed), nil
	case string(magic) == "\xff\x06\x00\x00":
		return s2.NewReader(compressed), nil // It also reads Snappy.
	case name == "br":
		return brotli.NewReader(compressed), nil
	}
	return nil, nil
}

// limitZstdWindow replaces a frame header that declares a window above maxWindowSize, which the decoder would refuse.
// At least the first maxWindowSize bytes of the content stay readable.
func limitZstdWindow(compressed *bufio.Reader) io.Reader {
	var header zstd.Header
	prefix, _ := compressed.Peek(zstd.HeaderMaxSize)
	if header.Decode(prefix) != nil || max(header.WindowSize, header.FrameContentSize) <= maxWindowSize {
		return compressed
	}
	_, _ = compressed.Discard(header.HeaderSize)                                                           // Those bytes are buffered.
	limited, _ := (&zstd.Header{WindowSize: maxWindowSize, HasCheckSum: header.HasCheckSum}).AppendTo(nil) // It never fails.
	return io.MultiReader(bytes.NewReader(limited), compressed)
}

// searchCompressed reads compressed to its end. It searches the content, and also the bytes themselves, because the
// encoding name may be wrong and formats without entropy coding contain the ids as literals. The ids in a part count too.
func (f *transactionFinder) searchCompressed(ctx context.Context, compressed io.Reader, name string) {
	input := bufio.NewReader(io.TeeReader(compressed, &transactionFinder{table: f.table, ids: f.ids}))
	defer func() { _, _ = io.Copy(io.Discard, input) }()
	magic, _ := input.Peek(magicSize)
	name = strings.ToLower(name)
	content, err := newSmallDecoder(input, magic, name)
	if content == nil && err == nil {
		if f.table.decoderSlots.Acquire(ctx, 1) != nil {
			return // The caller has gone, so it gets no refusal.
		}
		defer f.table.decoderSlots.Release(1)
		content, err = newLargeDecoder(input, magic, name)
	}
	if content != nil && err == nil {
		_, _ = io.CopyN(f, content, maxSearchedSize)
	}
}

// searchCompressedBody reads the body of request only if that is compressed.
func (f *transactionFinder) searchCompressedBody(request *http.Request) (isCompressed bool) {
	name := request.Header.Get("Content-Encoding")
	if !isCompression(name) {
		if name = request.Header.Get("Grpc-Encoding"); !isCompression(name) {
			return false
		}
		var header [messageHeaderSize]byte
		_, _ = io.ReadFull(request.Body, header[:]) // A failure also ends the next read.
	}
	f.searchCompressed(request.Context(), request.Body, name)
	return true
}
