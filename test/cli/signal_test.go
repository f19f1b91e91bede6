package cli_test

import (
	"syscall"
	"testing"

	"github.com/perkv/perkv/internal/testutil/testtier"
)

func TestNodeUnderNohupSurvivesHangup(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s, address := newShell(t), findFreeAddress(t)
	s.setVariable("PERKV_ENDPOINTS", address)
	arguments := []string{"meta", "--data-directory", t.TempDir(), "--listen", address, "--join", address}
	nohup := *s
	nohup.binaryPath = "nohup"
	node := nohup.startCommand(append([]string{s.binaryPath}, arguments...)...)
	waitUntil(t, "the node listens", func() bool { return isListening(address) })
	if err := node.Process.Signal(syscall.SIGHUP); err != nil {
		t.Fatal(err)
	}
	s.runCommand("init")
	if err := node.Process.Signal(syscall.SIGTERM); err != nil {
		t.Fatal(err)
	}
	s.waitForExit(node, 0, `msg=stopped cause="terminated signal received"`)
}
