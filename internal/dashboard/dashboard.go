// Package dashboard serves a read-only web page of the cluster's status from files embedded in the binary.
//
// Invariants:
//  1. A Handler has at most one status request in flight, and starts the next no sooner than cacheTTL after it ends,
//     whatever the number of viewers. Without viewers it sends none.
//  2. Bytes from the cluster reach the page only as JSON strings, which the script inserts as text nodes. The content
//     security policy forbids inline code, other origins and the DOM functions that parse markup.
package dashboard

import (
	"context"
	"embed"
	"encoding/json"
	"errors"
	"io/fs"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	cacheTTL      = 900 * time.Millisecond // Below the page's poll interval.
	statusTimeout = 3 * time.Second

	contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; " +
		"connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; " +
		"require-trusted-types-for 'script'; trusted-types 'none'"
)

//go:embed assets
var assets embed.FS

// Handler serves the page at / and its data at /api/status.
type Handler struct {
	mux       *http.ServeMux
	getStatus func(context.Context) (*admin.Status, error)
	requests  singleflight.Group
	cached    atomic.Pointer[encodedReport]
}

// report is the body of /api/status. It has either Status or Error.
type report struct {
	TimeMS int64         `json:"time_ms"`
	Status *admin.Status `json:"status,omitempty"`
	Error  string        `json:"error,omitempty"`
	// HasNoLeader means that Error is a failure to reach a meta leader.
	HasNoLeader bool `json:"has_no_leader,omitempty"`
}

type encodedReport struct {
	statusCode int
	body       []byte
	expiryTime time.Time
}

// NewHandler returns a Handler that shows the results of getStatus, and may modify them.
func NewHandler(getStatus func(context.Context) (*admin.Status, error)) *Handler {
	h := &Handler{mux: http.NewServeMux(), getStatus: getStatus}
	files, _ := fs.Sub(assets, "assets") // It fails only for an invalid path.
	h.mux.Handle("GET /", http.FileServerFS(files))
	h.mux.HandleFunc("GET /api/status", h.serveStatus)
	return h
}

func (h *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	writer.Header().Set("Cache-Control", "no-store")
	h.mux.ServeHTTP(writer, request)
}

func (h *Handler) serveStatus(writer http.ResponseWriter, _ *http.Request) {
	result, err, _ := h.requests.Do("", h.loadReport)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	encoded := result.(*encodedReport)
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(encoded.statusCode)
	_, _ = writer.Write(encoded.body) // It fails only if the viewer has disconnected.
}

// loadReport returns an *encodedReport. It caches failures too, and no viewer's disconnection cancels it.
func (h *Handler) loadReport() (any, error) {
	if cached := h.cached.Load(); cached != nil && time.Now().Before(cached.expiryTime) {
		return cached, nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), statusTimeout)
	defer cancel()
	status, err := h.getStatus(ctx)
	now := time.Now()
	content := report{TimeMS: now.UnixMilli()}
	encoded := &encodedReport{statusCode: http.StatusOK, expiryTime: now.Add(cacheTTL)}
	if err != nil {
		content.Error, encoded.statusCode = err.Error(), http.StatusServiceUnavailable
		content.HasNoLeader = errors.Is(err, context.DeadlineExceeded) || kv.HasCode(err, pb.Code_CODE_UNAVAILABLE)
	} else {
		content.Status = status
		escapeNames(status)
	}
	if encoded.body, err = json.Marshal(content); err != nil {
		return nil, err
	}
	h.cached.Store(encoded)
	return encoded, nil
}

// escapeNames makes the control bytes of user-chosen names visible. The keys of status are already escaped.
func escapeNames(status *admin.Status) {
	for index, hold := range status.Holds {
		status.Holds[index].Name = admin.EscapeBytes([]byte(hold.Name))
	}
	for _, nodes := range [][]admin.Node{status.MetaMembers, status.Stores} {
		for index, node := range nodes {
			nodes[index].Zone = admin.EscapeBytes([]byte(node.Zone))
		}
	}
}
