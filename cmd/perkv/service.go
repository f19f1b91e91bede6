package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"os"
	"runtime"

	"github.com/coreos/go-systemd/v22/daemon"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/net/netutil"

	"github.com/perkv/perkv/internal/nodehttp"
	"github.com/perkv/perkv/internal/process"
	"github.com/perkv/perkv/internal/security"
)

const (
	serviceHeapHeadroom = 128 << 20
	serviceHugePageSize = 4 * serviceHeapHeadroom // Covers the heap under a load of small requests.
)

// serviceFlags is embedded in every command that serves another protocol as a client of the cluster.
type serviceFlags struct {
	connectionFlags
	threadFlags
	slowCallFlags
	HTTPListen string     `placeholder:"ADDRESS" help:"Of /metrics and /health. Default: none."`
	Insecure   bool       `help:"Allow a non-loopback address without TLS. Every caller then has every permission."`
	PIDFile    string     `type:"path" placeholder:"FILE" help:"File that holds the pid, locked while the port is open."`
	LogLevel   slog.Level `default:"info" help:"debug, info, warn or error."`
}

// serviceEnvironment is what a service needs to run. Both TLS configurations are nil for plaintext.
type serviceEnvironment struct {
	listener             net.Listener
	serverTLS, clientTLS *tls.Config
	logger               *slog.Logger
	metrics              *prometheus.Registry
}

// runService applies the flags, listens on listenAddress, locks the pid file and calls serve.
func (f *serviceFlags) runService(listenAddress string, serve func(serviceEnvironment) error) (err error) {
	exposure := serverFlags{Insecure: f.Insecure, CertsDirectory: f.CertsDirectory}
	err = cmp.Or(validateAddresses("--listen", listenAddress), exposure.checkExposure("--listen", listenAddress))
	if err = cmp.Or(err, f.setMaxProcs()); err != nil {
		return configurationError{err}
	}
	process.AdviseHugePages(serviceHugePageSize)
	process.SetHeapHeadroom(serviceHeapHeadroom)
	environment := serviceEnvironment{logger: startServerLog(f.LogLevel), metrics: nodehttp.NewRegistry()}
	if err = f.checkFlags(); err != nil {
		return configurationError{err}
	}
	if f.CertsDirectory != "" {
		if environment.serverTLS, environment.clientTLS, err = security.LoadServiceConfigs(f.CertsDirectory); err != nil {
			return configurationError{err}
		}
		watchContext, stopWatch := context.WithCancel(context.Background())
		defer stopWatch()
		go security.WatchFiles(watchContext, environment.serverTLS)
		defer startExpiryWarnings(environment.serverTLS, f.CertsDirectory, environment.logger)()
	}
	descriptors, err := process.GetDescriptorBudget()
	if err != nil {
		return configurationError{err}
	}
	listener, err := net.Listen("tcp", listenAddress)
	if err != nil {
		return fmt.Errorf("%w: choose another --listen", err)
	}
	environment.listener = netutil.LimitListener(listener, descriptors.ServiceConnectionCount)
	defer environment.listener.Close()
	if f.HTTPListen != "" {
		httpListener, err := exposure.listenForMetrics(f.HTTPListen)
		if err != nil {
			return err
		}
		environment.metrics.MustRegister(newLogCollector(), newExpiryCollector(environment.serverTLS, f.CertsDirectory))
		defer nodehttp.StartServer(httpListener, nodehttp.Config{
			TLS: environment.serverTLS, Metrics: environment.metrics, CheckHealth: func() error { return nil }, Logger: environment.logger,
			MaxConnectionCount: descriptors.HTTPConnectionCount,
		}).Close()
	}
	if f.PIDFile != "" {
		pidFile, err := process.LockPIDFile(f.PIDFile, pidFileTimeout)
		if err != nil {
			return err
		}
		defer pidFile.Close()
	}
	environment.logger.Info("listening", "version", getVersion(), "address", environment.listener.Addr(),
		"pid", os.Getpid(), "max_procs", runtime.GOMAXPROCS(0))
	notifyServiceManager(daemon.SdNotifyReady)
	return serve(environment)
}

// listenForMetrics checks and opens address, the --http-listen of a service.
func (f *serverFlags) listenForMetrics(address string) (net.Listener, error) {
	if err := cmp.Or(validateAddresses("--http-listen", address), f.checkExposure("--http-listen", address)); err != nil {
		return nil, configurationError{err}
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%w: choose another --http-listen", err)
	}
	return listener, nil
}
