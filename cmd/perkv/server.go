package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/perkv/perkv/internal/admission"
	"github.com/perkv/perkv/internal/dashboard"
	"github.com/perkv/perkv/internal/meta"
	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/nodehttp"
	"github.com/perkv/perkv/internal/process"
	"github.com/perkv/perkv/internal/security"
	"github.com/perkv/perkv/internal/store"
	"github.com/perkv/perkv/internal/transport"
)

const (
	minMemoryLimit = 64 << 20
	pidFileTimeout = 2 * time.Second
)

type metaCommand struct {
	Listen               string    `default:"127.0.0.1:7400" help:"Address to listen on."`
	Join                 commaList `placeholder:"ADDRESS" help:"Meta members. Omit it for a single member."`
	MaxOracleRequestRate uint32    `placeholder:"RATE" help:"Requests/s above which the oracle paces its callers."`
	serverFlags
}

func (c *metaCommand) Run(ctx context.Context) error {
	return runServer(ctx, &c.serverFlags, c.Listen, c.Join, 4, func(config node.Config) (*meta.Server, error) {
		config.MaxOracleRequestRate = int(c.MaxOracleRequestRate)
		config.MaxConnectionCount += config.MaxOpenTableCount // A member has no tables.
		return meta.NewServer(config)
	})
}

type storeCommand struct {
	Listen string    `default:"127.0.0.1:7403" help:"Address to listen on."`
	Join   commaList `required:"" placeholder:"ADDRESS" help:"Addresses of meta members."`
	serverFlags
}

func (c *storeCommand) Run(ctx context.Context) error {
	return runServer(ctx, &c.serverFlags, c.Listen, c.Join, 2, store.NewServer)
}

type serverFlags struct {
	DataDirectory  string        `required:"" type:"path" placeholder:"DIR" help:"Directory of the node's data."`
	Advertise      string        `placeholder:"ADDRESS" help:"Address that others connect to. Default: --listen."`
	HTTPListen     string        `placeholder:"ADDRESS" help:"Of /metrics and meta's dashboard. Default: a free port."`
	ClusterID      clusterIDFlag `allowempty:"" placeholder:"ID" help:"Join only this existing cluster, as 'perkv status' prints it."`
	Zone           string        `allowempty:"" help:"Failure domain. Replicas are spread over zones."`
	MemoryLimit    byteSize      `placeholder:"SIZE" help:"Default: half of the memory for a store, a quarter for meta."`
	CertsDirectory string        `type:"path" placeholder:"DIR" help:"Output of 'perkv certs create'. Enables TLS."`
	Insecure       bool          `help:"Allow a non-loopback address without TLS. Every caller then has every permission."`
	PIDFile        string        `type:"path" placeholder:"FILE" help:"File that holds the pid, locked while the node runs."`
	LogLevel       slog.Level    `default:"info" help:"debug, info, warn or error."`
	slowCallFlags
	threadFlags
}

type server interface {
	Run(ctx context.Context) error
	CheckHealth() error
	IsDiskFull() bool
}

// runServer runs one node until ctx ends. Its default memory limit is the machine's memory over memoryDivisor.
func runServer[Server server](
	ctx context.Context, flags *serverFlags, listenAddress string, joinAddresses []string, memoryDivisor int64,
	newServer func(node.Config) (Server, error),
) error {
	config, httpAddress, err := flags.resolveAddresses(listenAddress, joinAddresses)
	if err != nil {
		return configurationError{err}
	}
	if config.MemoryLimit, err = flags.configureRuntime(memoryDivisor); err != nil {
		return configurationError{err}
	}
	descriptors, err := process.GetDescriptorBudget()
	if err != nil {
		return configurationError{err}
	}
	config.MaxConnectionCount, config.MaxOpenTableCount = descriptors.ConnectionCount, descriptors.TableCount
	if flags.CertsDirectory != "" {
		advertisedHost, _, _ := net.SplitHostPort(config.AdvertiseAddress) // resolveAddresses has validated it.
		credentials, err := security.LoadNodeCredentials(flags.CertsDirectory, advertisedHost)
		if err != nil {
			return configurationError{err}
		}
		config.ServerTLS, config.ClientTLS, config.GetReloadFailure = credentials.Server, credentials.Client, credentials.GetReloadFailure
		go security.WatchFiles(ctx, credentials.Server)
	}
	if flags.PIDFile != "" {
		pidFile, err := process.LockPIDFile(flags.PIDFile, pidFileTimeout)
		if err != nil {
			return fmt.Errorf("data directory %s has a running node: %w", flags.DataDirectory, err)
		}
		defer pidFile.Close()
	}
	httpListener, err := net.Listen("tcp", httpAddress)
	if err != nil {
		return fmt.Errorf("%w: choose another --http-listen", err)
	}
	defer httpListener.Close()
	config.HTTPAddress = getAdvertisedAddress(httpAddress, httpListener.Addr().(*net.TCPAddr), config.AdvertiseAddress)
	registry := nodehttp.NewRegistry()
	registry.MustRegister(newLogCollector(), newExpiryCollector(config.ServerTLS, flags.CertsDirectory))
	config.FS, config.Network, config.GetWallTime = registerIOMetrics(registry), transport.TCPNetwork{}, time.Now
	config.DataDirectory, config.Zone, config.Metrics = flags.DataDirectory, flags.Zone, registry
	config.Logger, config.GetCPUTime = startServerLog(flags.LogLevel), process.GetCPUTime
	config.SlowCallThreshold, config.DetectsPauses = time.Duration(flags.SlowCallThreshold), true
	if config.ServerTLS != nil {
		defer startExpiryWarnings(config.ServerTLS, flags.CertsDirectory, config.Logger)()
	}
	server, err := newServer(config)
	if err != nil {
		return err
	}
	registry.MustRegister(newDiskFullCollector(server))
	httpConfig := nodehttp.Config{
		TLS: config.ServerTLS, Metrics: registry, CheckHealth: server.CheckHealth, Logger: config.Logger,
		MaxConnectionCount: descriptors.HTTPConnectionCount,
	}
	if _, isMeta := any(server).(*meta.Server); isMeta {
		source := dashboard.NewSource(config.AdvertiseAddress, config.ClientTLS)
		defer source.Close()
		handler := dashboard.NewHandler(source.GetStatus)
		handler.AddHistory(source.GetHistory)
		httpConfig.Dashboard = handler
	}
	defer nodehttp.StartServer(httpListener, httpConfig).Close()
	config.Logger.Info("listening", "version", getVersion(), "address", config.AdvertiseAddress,
		"http_address", config.HTTPAddress, "pid", os.Getpid(), "max_procs", runtime.GOMAXPROCS(0),
		"memory_limit", humanize.IBytes(uint64(config.MemoryLimit)))
	go reportReadiness(ctx, server.CheckHealth)
	defer logStopSignal(ctx)
	return server.Run(ctx)
}

// newDiskFullCollector outlasts the metrics of a node's components, which a node that cannot start for lack of space does not have.
func newDiskFullCollector(running server) prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "perkv_disk_is_full", Help: "1 while the node's disk is full, also if the node cannot start.",
	}, func() float64 {
		if running.IsDiskFull() {
			return 1
		}
		return 0
	})
}

// resolveAddresses returns a Config with the checked addresses, and the address of the HTTP listener.
func (f *serverFlags) resolveAddresses(listenAddress string, joinAddresses []string) (node.Config, string, error) {
	config := node.Config{
		ListenAddress: listenAddress, AdvertiseAddress: cmp.Or(f.Advertise, listenAddress), JoinAddresses: joinAddresses,
		ClusterID: uint64(f.ClusterID),
		Build:     getVersion(),
	}
	listenHost, listenPort, _ := net.SplitHostPort(listenAddress)
	httpAddress := cmp.Or(f.HTTPListen, net.JoinHostPort(listenHost, "0"))
	if err := cmp.Or(
		validateAddresses("--listen", listenAddress), validateAddresses("--advertise", config.AdvertiseAddress),
		validateAddresses("--http-listen", httpAddress), validateAddresses("--join", joinAddresses...),
		f.checkExposure("--listen", listenAddress), f.checkExposure("--http-listen", httpAddress),
	); err != nil {
		return config, "", err
	}
	host, port, _ := net.SplitHostPort(config.AdvertiseAddress)
	if port == "0" || listenPort == "0" {
		return config, "", errors.New("--listen or --advertise has port 0: a node needs a fixed port")
	}
	if ip, _ := netip.ParseAddr(host); host == "" || ip.IsUnspecified() {
		return config, "", fmt.Errorf("other nodes cannot connect to %s: set --advertise to this machine's host:port",
			config.AdvertiseAddress)
	}
	return config, httpAddress, nil
}

// checkExposure refuses a plaintext listener that another machine could reach, unless --insecure is set.
func (f *serverFlags) checkExposure(flagName, address string) error {
	host, _, _ := net.SplitHostPort(address)
	if ip, _ := netip.ParseAddr(host); ip.IsLoopback() || host == "localhost" || f.Insecure || f.CertsDirectory != "" {
		return nil
	}
	return fmt.Errorf("%s %s is not a loopback address: set --certs-directory for mutual TLS, or --insecure",
		flagName, address)
}

// getAdvertisedAddress returns the host of configuredAddress as it was written, which a scrape target repeats, with the port of its
// listener. It replaces a wildcard host with that of advertiseAddress.
func getAdvertisedAddress(configuredAddress string, listenerAddress *net.TCPAddr, advertiseAddress string) string {
	host, _, _ := net.SplitHostPort(configuredAddress)
	if listenerAddress.IP.IsUnspecified() {
		host, _, _ = net.SplitHostPort(advertiseAddress)
	}
	return net.JoinHostPort(host, fmt.Sprint(listenerAddress.Port))
}

func (f *serverFlags) configureRuntime(memoryDivisor int64) (memoryLimit int64, err error) {
	if memoryLimit = int64(f.MemoryLimit); memoryLimit == 0 {
		if memoryLimit, err = process.GetMemorySize(); err != nil {
			return 0, fmt.Errorf("%w: set --memory-limit", err)
		}
		memoryLimit /= memoryDivisor
	}
	source := "--memory-limit"
	if runtimeLimit := debug.SetMemoryLimit(-1); runtimeLimit < memoryLimit {
		source, memoryLimit = "GOMEMLIMIT", runtimeLimit
	}
	if memoryLimit < minMemoryLimit {
		return 0, fmt.Errorf("%s is %d bytes: expected at least %s", source, memoryLimit, humanize.IBytes(minMemoryLimit))
	}
	if err := f.setMaxProcs(); err != nil {
		return 0, err
	}
	heapRegion, runtimeLimit := process.AdviseHugePages(memoryLimit), process.LimitRuntimeMemory(memoryLimit)
	go heapRegion.PrefaultGrowth(runtimeLimit / 4 * 3) // The runtime does not count those pages toward its limit.
	process.SetHeapHeadroom(admission.GetHeapHeadroom(memoryLimit))
	return memoryLimit, nil
}
