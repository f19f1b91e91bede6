package main

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"os"
	"runtime"

	"golang.org/x/net/netutil"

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
	Insecure bool       `help:"Allow a non-loopback address without TLS. Every caller then has every permission."`
	PIDFile  string     `type:"path" placeholder:"FILE" help:"File that holds the pid, locked while the port is open."`
	LogLevel slog.Level `default:"info" help:"debug, info, warn or error."`
}

// serviceEnvironment is what a service needs to run. Both TLS configurations are nil for plaintext.
type serviceEnvironment struct {
	listener             net.Listener
	serverTLS, clientTLS *tls.Config
	logger               *slog.Logger
}

// runService applies the flags, listens on listenAddress, locks the pid file and calls serve.
func (f *serviceFlags) runService(listenAddress string, serve func(serviceEnvironment) error) (err error) {
	exposure := serverFlags{Insecure: f.Insecure, CertsDirectory: f.CertsDirectory}
	err = cmp.Or(validateAddresses("--listen", listenAddress), exposure.checkExposure("--listen", listenAddress))
	if err = cmp.Or(err, f.setMaxProcs()); err != nil {
		return err
	}
	process.AdviseHugePages(serviceHugePageSize)
	process.SetHeapHeadroom(serviceHeapHeadroom)
	environment := serviceEnvironment{logger: startServerLog(f.LogLevel)}
	if err = f.checkFlags(); err != nil {
		return err
	}
	if f.CertsDirectory != "" {
		if environment.serverTLS, environment.clientTLS, err = security.LoadServiceConfigs(f.CertsDirectory); err != nil {
			return err
		}
		defer startExpiryWarnings(environment.serverTLS, f.CertsDirectory, environment.logger)()
	}
	descriptors, err := process.GetDescriptorBudget()
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", listenAddress)
	if err != nil {
		return fmt.Errorf("%w: choose another --listen", err)
	}
	environment.listener = netutil.LimitListener(listener, descriptors.ServiceConnectionCount)
	defer environment.listener.Close()
	if f.PIDFile != "" {
		pidFile, err := process.LockPIDFile(f.PIDFile, pidFileTimeout)
		if err != nil {
			return err
		}
		defer pidFile.Close()
	}
	environment.logger.Info("listening", "version", getVersion(), "address", environment.listener.Addr(),
		"pid", os.Getpid(), "max_procs", runtime.GOMAXPROCS(0))
	return serve(environment)
}
