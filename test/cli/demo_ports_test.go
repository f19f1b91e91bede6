package cli_test

import (
	"errors"
	"net"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/perkv/perkv/internal/localcluster"
	"github.com/perkv/perkv/internal/process"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// Without the reservation, another local cluster could take the ports of the store that the demo kills.
func TestDemoKeepsItsPortsReservedAfterItsStart(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s, directory := newShell(t), t.TempDir()
	s.setVariable("TMPDIR", directory)
	s.startCommand("demo", "--wallet-count", "10000", "--rate", "100", "--keep-running")
	var cluster *localcluster.Cluster
	waitUntil(t, "the start of the demo's cluster has released cluster.lock", func() bool {
		paths, _ := filepath.Glob(filepath.Join(directory, "*"))
		if len(paths) != 1 {
			return false
		}
		cluster, _ = localcluster.Load(paths[0])
		pid, err := process.FindPIDFileHolder(filepath.Join(paths[0], "cluster.lock"))
		return cluster != nil && pid == 0 && err == nil
	})
	for _, node := range cluster.Nodes {
		socket, err := net.ListenPacket("udp", node.Address)
		if err == nil {
			socket.Close()
		}
		if !errors.Is(err, syscall.EADDRINUSE) {
			t.Errorf("binding the UDP port of %s returned %v: expected EADDRINUSE from the reservation", node.Name, err)
		}
	}
}
