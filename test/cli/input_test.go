package cli_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/perkv/perkv/internal/testutil/testtier"
)

func writeFile(t *testing.T, path string, content []byte) string {
	t.Helper()
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestBadInputNamesItsCause(t *testing.T) {
	testtier.RequireIntegration(t)
	s, directory := newShell(t), t.TempDir()
	largeFile := writeFile(t, filepath.Join(directory, "large"), make([]byte, 4<<20+1))
	oversizedFile := writeFile(t, filepath.Join(directory, "oversized"), make([]byte, 9<<20))
	freeAddress, usedAddress := findFreeAddress(t), listenOnAddress(t, "127.0.0.1:0").Addr().String()
	wildcardAddress := strings.Replace(freeAddress, "127.0.0.1", "0.0.0.0", 1)
	_, usedPort, _ := strings.Cut(usedAddress, ":")
	node := "--data-directory " + filepath.Join(directory, "node") + " --join " + freeAddress
	start := "cluster start --directory " + filepath.Join(directory, "cluster")
	s.setVariable("PERKV_STORE_COUNT", "1")
	for _, test := range [][2]string{
		{"staus", `did you mean "status"`},
		{"status --endpoint a:1", `did you mean "--endpoints"`},
		{"status --endpoints nowhere", "expected host:port"},
		{"status --endpoints " + freeAddress, freeAddress},
		{"init --endpoints " + freeAddress, freeAddress},
		{"status --timeout 0s", "--timeout is 0s"},
		{"status --certs-directory " + directory, "certs create"},
		{"get", "<key>"},
		{"get k --at yesterday", "expected a timestamp"},
		{`get k\x1 --escaped`, "invalid escape sequence"},
		{"put k", "expected either <value> or --value-file"},
		{"put " + strings.Repeat("k", 4097) + " v", "4 KiB"},
		{"put k --value-file " + largeFile, "4 MiB"},
		{"put k --value-file " + oversizedFile, "--value-file has at least 8388608 bytes"},
		{"snapshot hold h\xff --endpoints " + freeAddress, "expected UTF-8"},
		{"snapshot release h\xfe --endpoints " + freeAddress, "expected UTF-8"},
		{"snapshot hold h --ttl 0s", "--ttl is 0s"},
		{"bench wallet --wallet-count 1", "--wallet-count is 1"},
		{"bench wallet --rate -5", "--rate is -5"},
		{"bench wallet --rate NaN", "--rate is NaN"},
		{"bench wallet --skew zipf", "--skew must be one of"},
		{"bench wallet --api sql", `--api is "sql"`},
		{"bench wallet --coordinator-crash-rate 2", "--coordinator-crash-rate is 2"},
		{"bench wallet --instance-index 2 --instance-count 2", "--instance-index is 2"},
		{"bench merge " + largeFile, "was not written by --result-file"},
		{"demo --duration 1s", "--duration is 1s"},
		{"store " + node + " --listen " + wildcardAddress, "--insecure"},
		{"store " + node + " --listen " + freeAddress + " --http-listen " + wildcardAddress, "--insecure"},
		{"store " + node + " --listen " + wildcardAddress + " --insecure", "--advertise"},
		{"store " + node + " --listen " + usedAddress, "address already in use"},
		{"meta " + node + " --listen " + usedAddress, "address already in use"},
		{"meta " + node + " --listen " + freeAddress + " --http-listen " + usedAddress, "address already in use"},
		{"store " + node + " --listen " + freeAddress + " --memory-limit 1KiB", "--memory-limit is 1024 bytes"},
		{"store " + node + " --listen " + freeAddress + " --memory-limit much", "expected a size"},
		{start + " --base-port " + usedPort, "address already in use"},
		{start + " --base-port 65535", "--base-port is 65535"},
		{start + " --base-port 0 --meta-count 2", "--meta-count is 2"},
		{start + " --base-port 0 --store-count 0", "--store-count is 0"},
		{start + " --base-port 0 --replica-count 5", "--replica-count is 5"},
		{start + " --base-port 0 --gc-retention -1s", "--gc-retention is -1s"},
		{start + " --base-port 0 --memory-limit 1MiB", "store-1 stopped (exit status 2): --memory-limit"},
		{"cluster stop --directory " + filepath.Join(directory, "cluster"), "holds no cluster"},
	} {
		if err := os.RemoveAll(filepath.Join(directory, "node")); err != nil {
			t.Fatal(err)
		}
		s.requireFailure(test[1], strings.Fields(test[0])...)
	}
	if paths, _ := filepath.Glob(filepath.Join(directory, "cluster", "*-[0-9]")); len(paths) > 0 {
		t.Errorf("failed starts left %q", paths)
	}
}

func TestVersionAndHelpSucceed(t *testing.T) {
	testtier.RequireIntegration(t)
	s := newShell(t)
	requireFields(t, decodeJSON[any](t, s.runCommand("version", "--json")), "version", "go_version", "format_versions")
	if help := s.runCommand(); !strings.Contains(help, "bench wallet") {
		t.Errorf("help is %q: expected the list of commands", help)
	}
	requireText(t, s.runCommand("bench", "wallet", "--help"), "$PERKV_MAX_TRANSFER_P99", "$PERKV_MAX_READ_P99")
}
