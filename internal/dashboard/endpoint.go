package dashboard

import (
	"context"
	"encoding/json"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
)

// endpoint serves one JSON document to all viewers. It caches failures too, and no viewer's disconnection cancels a load.
type endpoint struct {
	ttl time.Duration
	// load returns the document. With an error, the document describes it, and the response has the status code 503.
	load func(context.Context) (document any, err error)

	requests singleflight.Group
	cached   atomic.Pointer[encodedDocument]
}

type encodedDocument struct {
	statusCode int
	body       []byte
	expiryTime time.Time
}

func (e *endpoint) ServeHTTP(writer http.ResponseWriter, _ *http.Request) {
	result, err, _ := e.requests.Do("", e.getDocument)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	encoded := result.(*encodedDocument)
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(encoded.statusCode)
	_, _ = writer.Write(encoded.body) // It fails only if the viewer has disconnected.
}

// getDocument returns an *encodedDocument.
func (e *endpoint) getDocument() (any, error) {
	if cached := e.cached.Load(); cached != nil && time.Now().Before(cached.expiryTime) {
		return cached, nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), statusTimeout)
	defer cancel()
	document, err := e.load(ctx)
	encoded := &encodedDocument{statusCode: http.StatusOK, expiryTime: time.Now().Add(e.ttl)}
	if err != nil {
		encoded.statusCode = http.StatusServiceUnavailable
	}
	if encoded.body, err = json.Marshal(document); err != nil {
		return nil, err
	}
	e.cached.Store(encoded)
	return encoded, nil
}
