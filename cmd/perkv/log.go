package main

import (
	"context"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc/grpclog"

	"github.com/perkv/perkv/internal/logqueue"
)

// logFlushTimeout is how long a blocked standard error delays the exit.
const logFlushTimeout = 2 * time.Second

// errorOutput carries the log of a server and the final error of every command.
var errorOutput = logqueue.New(os.Stderr)

// startServerLog returns a logger that never blocks, and gives the libraries' own loggers the same output.
func startServerLog(level slog.Level) *slog.Logger {
	signal.Ignore(syscall.SIGPIPE) // The exit of the log's reader would otherwise end the process.
	logger := slog.New(slog.NewTextHandler(errorOutput, &slog.HandlerOptions{Level: level}))
	slog.SetDefault(logger)
	grpclog.SetLoggerV2(grpclog.NewLoggerV2(io.Discard, io.Discard, errorOutput))
	return logger
}

// logStopSignal follows the end of a server. SIGHUP can come from the kernel, as when a paused process loses its parent.
func logStopSignal(ctx context.Context) {
	if cause := context.Cause(ctx); cause != nil {
		slog.Info("stopped", "cause", cause)
	}
}

func newLogCollector() prometheus.Collector {
	return prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "perkv_log_dropped_lines_total", Help: "Log lines that were dropped because standard error was blocked or closed.",
	}, func() float64 { return float64(errorOutput.GetDroppedLineCount()) })
}
