package cli_test

import (
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/testtier"
)

func TestUnixTimeIsRefusedAsTimestamp(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s := newShell(t)
	s.startCluster("--store-count", "1", "--meta-count", "1", "--no-gateway")
	s.runCommand("put", "a", "1")
	now := time.Now()
	for _, unixTime := range []int64{0, now.Unix(), now.UnixMilli(), now.UnixMicro()} {
		at := "--at=" + strconv.FormatInt(unixTime, 10)
		s.requireFailure("Unix time", "get", "a", at)
		s.requireFailure("Unix time", "scan", at)
		s.requireFailure("Unix time", "snapshot", "hold", "report", at)
		s.requireFailure("Unix time", "backup", "--output", filepath.Join(t.TempDir(), "backup"), at)
	}
	s.requireFailure("future timestamp", "get", "a", "--at", strconv.FormatInt(now.UnixNano(), 10))
}

func TestAddressListsMayContainSpaces(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s, addresses := newShell(t), []string{findFreeAddress(t), findFreeAddress(t), findFreeAddress(t)}
	var members []*invocation
	for _, address := range addresses {
		members = append(members, s.startCommand("meta", "--data-directory", t.TempDir(), "--listen", address,
			"--join", addresses[0]+", "+addresses[1]+" ,", "--join", " "+addresses[2]))
		waitUntil(t, "the member listens", func() bool { return isListening(address) })
	}
	s.setVariable("PERKV_ENDPOINTS", findFreeAddress(t)+", "+addresses[0]+"\r")
	s.runCommand("init")
	s.requireFailure("expected host:port", "status", "--endpoints", "localhost "+addresses[0])
	for _, member := range members {
		if err := member.Process.Signal(syscall.SIGTERM); err != nil {
			t.Fatal(err)
		}
		s.waitForExit(member, 0)
	}
}

func TestMissingValueAndMissingUnitAreRefused(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s, endpoint := newShell(t), findFreeAddress(t)
	s.requireFailure("expected a value", "backup", "--endpoints", endpoint, "--output", "--json")
	s.requireFailure("expected a value", "certs", "create", "--directory", t.TempDir(), "--hosts", "--json")
	s.requireFailure("add a unit", "init", "--endpoints", endpoint, "--range-size", "256")
}
