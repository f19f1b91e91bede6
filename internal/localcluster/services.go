package localcluster

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/perkv/perkv/internal/retry"
)

// The values of Node.Role for services, which are also the names of the commands. A service is a stateless client of
// the cluster whose command takes --listen, --endpoints, --pid-file, --max-procs and --certs-directory.
const (
	RoleGateway = "gateway"
	RoleTiKV    = "tikv"
)

// optionalServiceTimeout bounds the wait for a gateway that is running but not listening.
const optionalServiceTimeout = time.Second

// isOptionalService reports whether the cluster starts even if service does not. Such a service listens without a
// cluster, so it starts together with the stores.
func isOptionalService(service *Node) bool { return service.Role == RoleGateway }

// FindService returns the service with role, or nil.
func (c *Cluster) FindService(role string) *Node {
	if index := slices.IndexFunc(c.Services, func(service *Node) bool { return service.Role == role }); index >= 0 {
		return c.Services[index]
	}
	return nil
}

// ListProcesses returns the nodes, then the services.
func (c *Cluster) ListProcesses() []*Node { return slices.Concat(c.Nodes, c.Services) }

// getServiceMaxProcs returns a quarter of a large machine. Further threads contend for the locks of a connection, and
// take CPU time from the nodes and the callers. See journal/gateway.md.
func getServiceMaxProcs(coreCount int) int { return max(coreCount/4, min(coreCount, 8)) }

// planServices adds the services of options that the cluster lacks. Each takes the next port after those of the
// nodes, or a random port if that one is in use.
func (c *Cluster) planServices(options Options) error {
	for _, role := range options.ServiceRoles {
		if c.FindService(role) != nil {
			continue
		}
		address, err := c.findServiceAddress()
		if err != nil {
			return err
		}
		path := filepath.Join(c.Directory, role)
		service := &Node{Name: role, Role: role, Address: address, LogFile: path + ".log", PIDFile: path + ".pid"}
		service.Command = []string{
			options.Executable, role, "--listen", address, "--endpoints", strings.Join(c.Endpoints, ","),
			"--pid-file", service.PIDFile, "--max-procs", strconv.Itoa(getServiceMaxProcs(runtime.GOMAXPROCS(0))),
		}
		if c.CertsDirectory != "" {
			service.Command = append(service.Command, "--certs-directory", c.CertsDirectory)
		}
		c.Services = append(c.Services, service)
		switch role {
		case RoleGateway:
			c.GatewayAddress = address
		case RoleTiKV:
			c.TiKVEndpoints = []string{address}
		}
	}
	return nil
}

func (c *Cluster) findServiceAddress() (string, error) {
	firstAddress, err := net.ResolveTCPAddr("tcp", c.Nodes[0].Address)
	if err != nil {
		return "", err
	}
	addresses, err := findFreeAddresses(firstAddress.Port+2*len(c.Nodes)+len(c.Services), 1)
	// The port of a process that is down appears to be free.
	isReserved := func(node *Node) bool { return node.Address == addresses[0] || node.HTTPAddress == addresses[0] }
	for err != nil || slices.ContainsFunc(c.ListProcesses(), isReserved) {
		var ports *PortReservation
		if ports, err = ReservePorts(1); err != nil {
			return "", err
		}
		ports.Release()
		addresses = []string{FormatAddress(ports.BasePort)}
	}
	return addresses[0], nil
}

// launchOptionalServices does not wait. waitForServices reports the failures.
func (s *starter) launchOptionalServices() {
	for _, service := range s.cluster.Services {
		if isOptionalService(service) {
			_ = s.ensureRunning(service)
		}
	}
}

// waitForServices starts each service that is down, at most once, and waits until it accepts connections. The failure
// of an optional service is recorded in its StartError.
func (s *starter) waitForServices(ctx context.Context) error {
	for _, service := range s.cluster.Services {
		service.StartError = ""
		if err := s.waitForService(ctx, service); err != nil && isOptionalService(service) {
			service.StartError = err.Error()
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (s *starter) waitForService(ctx context.Context, service *Node) error {
	if isOptionalService(service) {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, optionalServiceTimeout)
		defer cancel()
	}
	var fatalErr error
	err := retry.WaitUntil(ctx, func() error {
		if fatalErr = s.ensureRunning(service); fatalErr != nil {
			return nil
		}
		if service.PID == 0 { // A service locks its pid file after it has bound its port.
			return fmt.Errorf("%s is not listening (see %s)", service.Name, service.LogFile)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return fatalErr
}
