package main

import (
	"context"
	"time"

	"github.com/perkv/perkv/internal/connection"
	"github.com/perkv/perkv/internal/event"
	"github.com/perkv/perkv/internal/tikvcompat"
)

type tikvCommand struct {
	Listen string `default:"127.0.0.1:7413" help:"Address to listen on. TiKV clients use it as their PD endpoint."`
	serviceFlags
}

func (c *tikvCommand) Run(ctx context.Context) error {
	defer logStopSignal(ctx)
	return c.runService(c.Listen, func(environment serviceEnvironment) error {
		connectContext, cancel := c.limitTime(ctx)
		defer cancel()
		cluster, err := connection.OpenCluster(connectContext, nil, environment.clientTLS, c.Endpoints, uint64(c.ClusterID))
		if err != nil {
			return err
		}
		defer cluster.Close()
		cluster.Meta.SetName("tikv")
		cluster.Pool.Events.SetConfig(event.Config{Logger: environment.logger, Threshold: time.Duration(c.SlowCallThreshold)})
		return tikvcompat.Serve(ctx, environment.listener, tikvcompat.Config{
			Cluster: cluster, TLS: environment.serverTLS, Logger: environment.logger, RequestTimeout: c.Timeout,
		})
	})
}
