// Package dashboard serves a read-only web page of the cluster's status and history from files embedded in the binary.
//
// Invariants:
//  1. A Handler has at most one status request in flight, and starts the next no sooner than cacheTTL after it ends,
//     whatever the number of viewers. Without viewers it sends none. The same holds for each period of the history.
//  2. Bytes from the cluster reach the page only as JSON strings, which the script inserts as text nodes. The content
//     security policy forbids inline code, other origins and the DOM functions that parse markup.
package dashboard

import (
	"context"
	"embed"
	"errors"
	"io/fs"
	"net/http"
	"time"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	cacheTTL        = 900 * time.Millisecond // Below the page's poll interval.
	historyCacheTTL = 2 * time.Second
	statusTimeout   = 3 * time.Second

	contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; " +
		"connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; " +
		"require-trusted-types-for 'script'; trusted-types 'none'"
)

//go:embed assets
var assets embed.FS

// Handler serves the page at / and its data under /api/.
type Handler struct{ mux *http.ServeMux }

// report is the body of /api/status. It has either Status or Error.
type report struct {
	TimeMS int64         `json:"time_ms"`
	Status *admin.Status `json:"status,omitempty"`
	Error  string        `json:"error,omitempty"`
	// HasNoLeader means that Error is a failure to reach a meta leader.
	HasNoLeader bool `json:"has_no_leader,omitempty"`
}

// historyReport is the body of /api/history/PERIOD. It has either History or Error.
type historyReport struct {
	History *admin.History `json:"history,omitempty"`
	Error   string         `json:"error,omitempty"`
}

// NewHandler returns a Handler that shows the results of getStatus, and may modify them.
func NewHandler(getStatus func(context.Context) (*admin.Status, error)) *Handler {
	h := &Handler{mux: http.NewServeMux()}
	files, _ := fs.Sub(assets, "assets") // It fails only for an invalid path.
	h.mux.Handle("GET /", http.FileServerFS(files))
	h.mux.Handle("GET /api/status", &endpoint{ttl: cacheTTL, load: func(ctx context.Context) (any, error) {
		status, err := getStatus(ctx)
		return newReport(status, err), err
	}})
	return h
}

// AddHistory serves the results of getHistory for each period that the page offers.
func (h *Handler) AddHistory(getHistory func(context.Context, time.Duration) (*admin.History, error)) {
	for name, period := range map[string]time.Duration{"15m": 15 * time.Minute, "1h": time.Hour, "6h": 6 * time.Hour, "24h": 24 * time.Hour} {
		h.mux.Handle("GET /api/history/"+name, &endpoint{ttl: historyCacheTTL, load: func(ctx context.Context) (any, error) {
			history, err := getHistory(ctx, period)
			if err != nil {
				return historyReport{Error: err.Error()}, err
			}
			return historyReport{History: history}, nil
		}})
	}
}

func (h *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	writer.Header().Set("Cache-Control", "no-store")
	h.mux.ServeHTTP(writer, request)
}

func newReport(status *admin.Status, err error) report {
	content := report{TimeMS: time.Now().UnixMilli()}
	if err != nil {
		content.Error = err.Error()
		content.HasNoLeader = errors.Is(err, context.DeadlineExceeded) || kv.HasCode(err, pb.Code_CODE_UNAVAILABLE)
	} else {
		content.Status = status
		escapeNames(status)
	}
	return content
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
