package cli_test

import (
	"context"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/testtier"
)

func TestSignalEndsACommandWhoseOutputIsBlocked(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s := newShell(t)
	s.startCluster()
	startTS := s.runCommand("put", "start", "1")
	for _, key := range []string{"a", "b", "c"} {
		s.runCommand("put", key, strings.Repeat("x", 100_000))
	}
	for _, arguments := range [][]string{{"watch", "--after", startTS}, {"scan"}, {"get", "a", "--json"}} {
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		command := exec.CommandContext(ctx, s.binaryPath, arguments...)
		command.Env = s.environment
		output, err := command.StdoutPipe()
		if err == nil {
			err = command.Start()
		}
		if err == nil {
			_, err = output.Read(make([]byte, 1)) // The rest exceeds the capacity of the pipe.
		}
		if err == nil {
			err = command.Process.Signal(syscall.SIGTERM)
		}
		if err != nil {
			t.Fatal(err)
		}
		if _ = command.Wait(); !command.ProcessState.Exited() {
			t.Fatalf("perkv %q: %s: expected an exit after SIGTERM", arguments, command.ProcessState)
		}
	}
}
