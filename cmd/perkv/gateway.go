package main

import (
	"context"
	"fmt"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/gateway"
)

type gatewayCommand struct {
	Listen              string        `default:"127.0.0.1:7412" help:"Address to listen on."`
	IdleTimeout         time.Duration `default:"1m" help:"Time after which an unused transaction is rolled back."`
	MaxTransactionCount int           `default:"10000" help:"Limit on the open transactions."`
	MaxBufferedSize     byteSize      `default:"512MiB" help:"Limit on the mutations of all open transactions."`
	serviceFlags
}

func (c *gatewayCommand) Run(ctx context.Context) error {
	if c.IdleTimeout <= 0 || c.MaxTransactionCount <= 0 || c.MaxBufferedSize <= 0 {
		return configurationError{fmt.Errorf("--idle-timeout is %s, --max-transaction-count %d and --max-buffered-size %d: "+
			"expected positive values", c.IdleTimeout, c.MaxTransactionCount, c.MaxBufferedSize)}
	}
	defer logStopSignal(ctx)
	return c.runService(c.Listen, func(environment serviceEnvironment) error {
		return gateway.Serve(ctx, environment.listener, gateway.Config{
			Connect: func(ctx context.Context) (*client.Client, error) {
				return client.NewClient(ctx, client.Config{
					Endpoints: c.Endpoints, TLS: environment.clientTLS, ClusterID: c.ClusterID.formatID(), Name: "gateway",
					Logger: environment.logger, SlowCallThreshold: time.Duration(c.SlowCallThreshold),
				})
			},
			TLS: environment.serverTLS, Logger: environment.logger, Metrics: environment.metrics,
			RequestTimeout: c.Timeout, IdleTimeout: c.IdleTimeout,
			MaxTransactionCount: c.MaxTransactionCount, MaxBufferedSize: int64(c.MaxBufferedSize),
		})
	})
}
