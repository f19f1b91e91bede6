package cli_test

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/testtier"
)

// listenForNotifications makes the shell's next commands report to a new socket. The result waits for a message with fragment.
func (s *shell) listenForNotifications() (waitForMessage func(fragment string) (earlierMessages string)) {
	directory, err := os.MkdirTemp("", "notify") // The path of t.TempDir may be too long for a socket.
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { os.RemoveAll(directory) })
	socket, err := net.ListenPacket("unixgram", filepath.Join(directory, "socket"))
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { socket.Close() })
	s.setVariable("NOTIFY_SOCKET", socket.LocalAddr().String())
	return func(fragment string) (earlierMessages string) {
		s.t.Helper()
		_ = socket.SetReadDeadline(time.Now().Add(testTimeout))
		for buffer := make([]byte, 4096); ; {
			size, _, err := socket.ReadFrom(buffer)
			if err != nil {
				s.t.Fatalf("no message has %q: %v: received %q", fragment, err, earlierMessages)
			}
			if strings.Contains(string(buffer[:size]), fragment) {
				return earlierMessages
			}
			earlierMessages += fmt.Sprintln(string(buffer[:size]))
		}
	}
}

func TestServersReportReadinessAndMisconfiguration(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s := newShell(t)
	metaAddress, metaDirectory, storeDirectory := findFreeAddress(t), t.TempDir(), t.TempDir()
	s.setVariable("PERKV_ENDPOINTS", metaAddress)
	s.setVariable("PERKV_MEMORY_LIMIT", "256MiB")
	waitForMeta := s.listenForNotifications()
	member := s.startCommand("meta", "--listen", metaAddress, "--data-directory", metaDirectory)
	waitForMeta("READY=1")
	waitForStore := s.listenForNotifications()
	s.startCommand("store", "--listen", findFreeAddress(t), "--join", metaAddress, "--data-directory", storeDirectory)
	if messages := waitForStore("STATUS=store is not serving"); strings.Contains(messages, "READY") {
		t.Fatalf("messages=%q: expected no readiness before init", messages)
	}
	s.runCommand("init", "--replica-count", "1")
	waitForStore("READY=1")
	for _, service := range []string{"gateway", "tikv"} {
		waitForService := s.listenForNotifications()
		s.startCommand(service, "--listen", "127.0.0.1:0")
		waitForService("READY=1")
	}

	waitForFailure := s.listenForNotifications()
	s.waitForExit(s.startCommand("gateway", "--listen", metaAddress), 2, "--listen") // A port may become free.
	sendSignal(t, member.Process.Pid, syscall.SIGTERM)
	s.waitForExit(member, 0)
	for fragment, arguments := range map[string][]string{
		"--join":            {"store", "--data-directory", t.TempDir()},
		"host:port":         {"meta", "--data-directory", t.TempDir(), "--listen", "7400"},
		"ca.crt":            {"tikv", "--certs-directory", t.TempDir()},
		"belongs to a meta": {"store", "--data-directory", metaDirectory, "--join", metaAddress, "--listen", findFreeAddress(t)},
	} {
		s.waitForExit(s.startCommand(arguments...), 78, fragment)
		waitForFailure(fragment)
	}
}
