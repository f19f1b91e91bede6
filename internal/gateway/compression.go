package gateway

import (
	"bufio"
	"compress/flate"
	"compress/gzip"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"

	"google.golang.org/grpc/stats"
)

// This file finds the transactions of a compressed request, which the gateway always refuses (invariant 4).

const (
	gzipEncoding = "gzip"
	gzipPrefix   = "\x1f\x8b"
)

var opaqueEncodings = []string{"br", "compress", "deflate", "lz4", "snappy", "zstd"}

var errCompressed = errors.New("the request is compressed: expected no compression")

func isCompression(encoding string) bool { return encoding != "" && encoding != "identity" }

// searchGzip writes the decompressed content of compressed to f, in constant memory.
func (f *transactionFinder) searchGzip(compressed io.Reader) {
	content, err := gzip.NewReader(compressed)
	if err == nil {
		_, err = io.Copy(f, content)
	}
	// After a failed transfer, the ids in a part of the content count, as they do without compression.
	if _, isCorrupt := errors.AsType[flate.CorruptInputError](err); isCorrupt || errors.Is(err, gzip.ErrHeader) {
		f.unreadableEncoding = gzipEncoding
	}
}

// searchCompressedBody reads the body of request only if that is compressed.
func (f *transactionFinder) searchCompressedBody(request *http.Request) (isCompressed bool) {
	encoding := request.Header.Get("Content-Encoding")
	if !isCompression(encoding) {
		if encoding = request.Header.Get("Grpc-Encoding"); !isCompression(encoding) {
			return false
		}
		var header [messageHeaderSize]byte
		if _, err := io.ReadFull(request.Body, header[:]); err != nil || header[0] != 1 {
			_, _ = f.Write(header[:]) // Libraries leave a short message uncompressed, and refusalWriter searches it.
			return true
		}
	}
	body := bufio.NewReader(request.Body)
	if prefix, _ := body.Peek(len(gzipPrefix)); string(prefix) == gzipPrefix {
		f.searchGzip(body)
	} else if slices.Contains(opaqueEncodings, strings.ToLower(encoding)) {
		f.unreadableEncoding = encoding
	} else { // A wrong label, such as a character set.
		_, _ = io.Copy(f, body)
	}
	return true
}

// encodingObserver is a stats.Handler, the only hook that precedes grpc-go's refusal of an unknown encoding.
type encodingObserver struct{ service *service }

func (encodingObserver) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context { return ctx }
func (encodingObserver) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context {
	return ctx
}
func (encodingObserver) HandleConn(context.Context, stats.ConnStats) {}

func (o encodingObserver) HandleRPC(_ context.Context, event stats.RPCStats) {
	header, isHeader := event.(*stats.InHeader)
	if !isHeader || !isCompression(header.Compression) || header.Compression == gzipEncoding {
		return
	}
	finder := o.service.newTransactionFinder(header.FullMethod, getGRPCRole(header.LocalAddr))
	if finder != nil && len(header.Header["origin"]) == 0 {
		finder.unreadableEncoding = header.Compression
		finder.abortTransactions()
	}
}
