// Package nodehttp serves and reads a node's HTTP endpoints: /metrics, /health, /debug/pprof and the dashboard.
package nodehttp

import (
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/net/netutil"

	"github.com/perkv/perkv/internal/security"
)

// Config describes the endpoints of one node.
type Config struct {
	TLS         *tls.Config // Requires client certificates. Nil selects plaintext, which grants every caller everything.
	Metrics     prometheus.Gatherer
	CheckHealth func() error
	Dashboard   http.Handler // Serves every other path. Nil except on a meta member.
	Logger      *slog.Logger
	// MaxConnectionCount is positive. Further connections wait in the kernel's backlog, where they take no descriptor.
	MaxConnectionCount int
}

// Health is the body of /health, whose status code is 200 if IsHealthy and 503 otherwise.
type Health struct {
	IsHealthy bool   `json:"is_healthy"`
	Reason    string `json:"reason,omitempty"`
	PID       int    `json:"pid"`
}

// NewRegistry returns a registry with the metrics of the process and the Go runtime.
func NewRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return registry
}

// StartServer serves on listener until the returned server is closed.
func StartServer(listener net.Listener, config Config) *http.Server {
	mux := http.NewServeMux()
	if config.Dashboard != nil {
		mux.Handle("/", config.Dashboard)
	} else {
		mux.HandleFunc("GET /{$}", func(writer http.ResponseWriter, _ *http.Request) {
			fmt.Fprintln(writer, "perkv: /health /metrics /debug/pprof/. The meta members serve the dashboard.")
		})
	}
	mux.Handle("GET /metrics", promhttp.HandlerFor(config.Metrics, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /health", func(writer http.ResponseWriter, _ *http.Request) {
		health := Health{IsHealthy: true, PID: os.Getpid()}
		writer.Header().Set("Content-Type", "application/json")
		if err := config.CheckHealth(); err != nil {
			health.IsHealthy, health.Reason = false, err.Error()
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
		_ = json.NewEncoder(writer).Encode(health) // It fails only if the caller has gone.
	})
	for name, handler := range map[string]http.HandlerFunc{
		"": pprof.Index, "profile": pprof.Profile, "symbol": pprof.Symbol, "trace": pprof.Trace,
	} {
		mux.Handle("/debug/pprof/"+name, security.RequireRole(security.RoleAdmin, handler))
	}
	server := &http.Server{
		Handler: mux, ReadTimeout: 3 * time.Second, WriteTimeout: time.Minute, // pprof extends the latter.
		ErrorLog: slog.NewLogLogger(config.Logger.Handler(), slog.LevelDebug),
	}
	server.SetKeepAlivesEnabled(false) // Idle connections would keep health checks from being accepted.
	listener = netutil.LimitListener(listener, config.MaxConnectionCount)
	if config.TLS != nil {
		listener = tls.NewListener(listener, config.TLS)
	}
	go func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			config.Logger.Error("HTTP server stopped", "error", err)
		}
	}()
	return server
}
