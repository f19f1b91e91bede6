package cli_test

import (
	"bufio"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/workload"
)

func TestBenchProcessesShareADeepDataSet(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s, certsDirectory := newShell(t), filepath.Join(t.TempDir(), "certs")
	s.runCommand("certs", "create", "--directory", certsDirectory)
	s.setVariable("PERKV_CERTS_DIRECTORY", certsDirectory)
	s.startCluster("--meta-count", "1", "--no-gateway")
	for name, value := range map[string]string{"PROCESS_COUNT": "3", "WALLET_COUNT": "1001", "DURATION": "2s", "JSON": "true"} {
		s.setVariable("PERKV_"+name, value)
	}
	arguments := strings.Fields("bench wallet --rate 90 --history-depth 20 --coordinator-crash-rate 0.1 --result-file")
	resultPath := filepath.Join(t.TempDir(), "result.json")
	output := s.waitForExit(s.startCommand(append(arguments, resultPath)...), 0, "20020 of 20020", "   2 s ", "verifying ledgers")
	result := decodeJSON[workload.Result](t, output)
	if result.InstanceCount != 3 || result.HistoryDepth != 20 || result.ErrorCount != 0 || result.CrashedCount == 0 ||
		result.ReportCount == 0 || result.TransferCount+result.CrashedCount > 180 {
		t.Errorf("result is %s: expected 3 processes that share 180 transfers, crashes, a report and no error", output)
	}
	// A stalled machine may commit nothing within the measured time, and then no cost is defined.
	for _, line := range []string{output, s.runCommand("bench", "merge", resultPath)} {
		costs := decodeJSON[workload.Result](t, line).Costs
		for _, cost := range []*float64{
			costs.ClientSocketWrites, costs.ServerSocketWrites, costs.ServerFrames, costs.Syncs,
			costs.RaftCommands, costs.RaftEntries, costs.RaftMessages, costs.LogBytes,
		} {
			if result.TransferCount > 0 && result.IsServerCPUComplete && (cost == nil || *cost <= 0) {
				t.Errorf("result is %s: expected positive costs", line)
			}
		}
	}
	s.requireFailure("the data set of this cluster has depth 20", "bench", "wallet", "--history-depth", "21")
	s.requireFailure("at least --process-count", "bench", "wallet", "--concurrency", "2")
	s.requireFailure("cannot search together", "bench", "wallet", "--find-rate", "--instance-count", "2")

	s.setVariable("PERKV_DURATION", "500ms")
	search := s.startCommand(strings.Fields("bench wallet --find-rate --rate 40 --max-read-p99 1us")...)
	s.waitForExit(search, 1, "rate 40: ", "no rate meets the bounds: at 10 transfers/s")

	// The last process verifies this merchant.
	s.runCommand("put", "w/0000001000/b", `\x00\x00\x00\x00\x00\x00\x10\x00`, "--escaped")
	output = s.waitForExit(s.startCommand(strings.Fields("bench wallet --find-rate --rate 30 --skew single")...), 1, "violations")
	if !strings.Contains(output, "balance disagrees with ledger: wallet=1000 ") {
		t.Errorf("result is %s: expected a violation for wallet 1000", output)
	}
}

// startBenchProcesses starts a long run, and returns after its first second. stderr ends when every process has exited,
// because the children inherit it.
func (s *shell) startBenchProcesses() (parent *exec.Cmd, stderr io.Reader) {
	reader, writer, err := os.Pipe()
	if err != nil {
		s.t.Fatal(err)
	}
	defer writer.Close()
	s.t.Cleanup(func() { reader.Close() })
	parent = exec.CommandContext(s.t.Context(), s.binaryPath,
		strings.Fields("bench wallet --process-count 2 --wallet-count 100 --rate 10 --duration 1h")...)
	parent.Env, parent.Stderr = s.environment, writer
	if err := errors.Join(reader.SetReadDeadline(time.Now().Add(testTimeout)), parent.Start()); err != nil {
		s.t.Fatal(err)
	}
	for buffered, line := bufio.NewReader(reader), ""; ; {
		if strings.Contains(line, "transfers/s") {
			return parent, buffered
		}
		previousLine := line
		line, err = buffered.ReadString('\n')
		if err != nil {
			s.t.Fatalf("read the progress after %q: %v", previousLine, err)
		}
	}
}

func TestBenchProcessesEndTogether(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s := newShell(t)
	s.startCluster("--meta-count", "1", "--store-count", "1", "--no-gateway")
	for _, test := range []struct {
		isChildSignaled bool
		signal          syscall.Signal
		exitCode        int
		fragment        string
	}{
		{false, syscall.SIGKILL, -1, ""},
		{false, syscall.SIGTERM, 2, "terminated"},
		{true, syscall.SIGKILL, 2, "exited before the end of the run: signal: killed"},
	} {
		parent, stderr := s.startBenchProcesses()
		pid := parent.Process.Pid
		if test.isChildSignaled {
			pid = findChildProcess(t, pid)
		}
		sendSignal(t, pid, test.signal)
		output, err := io.ReadAll(stderr)
		if err != nil {
			t.Fatalf("%+v: wait for the exit of every process: %v", test, err)
		}
		if _ = parent.Wait(); parent.ProcessState.ExitCode() != test.exitCode || !strings.Contains(string(output), test.fragment) {
			t.Errorf("%+v: %s, with the output %q", test, parent.ProcessState, output)
		}
	}
}

func findChildProcess(t *testing.T, parentPID int) int {
	paths, _ := filepath.Glob("/proc/[0-9]*/status") // The pattern is valid.
	for _, path := range paths {
		status, _ := os.ReadFile(path) // The process may have exited.
		if strings.Contains(string(status), "\nPPid:\t"+strconv.Itoa(parentPID)+"\n") {
			pid, _ := strconv.Atoi(filepath.Base(filepath.Dir(path)))
			return pid
		}
	}
	t.Fatalf("process %d has no child", parentPID)
	return 0
}
