package cli_test

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

func readFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

// runProgram requires success of a program that has the shell's environment and the binary on its PATH.
func (s *shell) runProgram(name string, arguments ...string) string {
	s.t.Helper()
	command := exec.CommandContext(s.t.Context(), name, arguments...)
	var stderr strings.Builder
	command.Env = append(slices.Clone(s.environment), "PATH="+filepath.Dir(binaryPath)+":"+os.Getenv("PATH"))
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		s.t.Fatalf("%s %q: %v\n%s", name, arguments, err, stderr.String())
	}
	return string(output)
}

func TestReadmeExampleRuns(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	_, program, _ := strings.Cut(readFile(t, "../../examples/go/main.go"), "\n")
	readme := readFile(t, "../../README.md")
	if !strings.Contains(readme, "```go\n"+program+"```\n") {
		t.Error("the example of README.md differs from examples/go/main.go")
	}
	s := newShell(t)
	s.startCluster("--store-count", "1", "--meta-count", "1")
	if output := s.runProgram("go", "run", "../../examples/go"); output != "balance/alice 70\nbalance/bob 30\n" {
		t.Errorf("the example printed %q: expected the balances 70 and 30", output)
	}
}

func readFeedWithHold(t *testing.T, endpoint string) {
	database, err := client.NewClient(t.Context(), client.Config{Endpoints: []string{endpoint}})
	if err != nil {
		t.Fatal(err)
	}
	defer database.Close()
	result, err := database.ExecuteBatch(t.Context(), client.SetValue([]byte("key"), []byte("value")))
	if err != nil {
		t.Fatal(err)
	}
	options := client.WatchOptions{After: result.CommitTS - 1, HoldName: "consumer", HoldTTL: time.Hour}
	for _, err := range database.WatchChanges(t.Context(), nil, nil, options) {
		if err != nil {
			t.Fatal(err)
		}
		break
	}
}

func TestAlertRulesAndDocsNameExportedMetrics(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s := newShell(t)
	cluster := s.startCluster("--store-count", "3", "--meta-count", "1")
	// Two metrics have series only after a change feed with a hold has read, and another only during a maintenance.
	readFeedWithHold(t, cluster.Nodes[0].Address)
	s.runCommand("node", "maintain", cluster.Nodes[1].Address, "--timeout", "2m")
	exposition := fetchGatewayMetrics(t, s, cluster)
	for _, node := range cluster.Nodes {
		_, body, err := fetchURL(nil, "http://"+node.HTTPAddress+"/metrics")
		if err != nil {
			t.Fatal(err)
		}
		exposition += body
	}
	for _, path := range []string{"deploy/prometheus/alerts.yml", "docs/monitoring.md"} {
		names := regexp.MustCompile(`\bperkv_\w+`).FindAllString(readFile(t, "../../"+path), -1)
		if len(names) == 0 {
			t.Errorf("%s names no metric", path)
		}
		for _, name := range names {
			if !regexp.MustCompile(`(?m)^(# TYPE )?` + name + `[ {]`).MatchString(exposition) {
				t.Errorf("%s names %s, which no node exports", path, name)
			}
		}
	}
}

func TestSystemdVariablesAreFlags(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s := newShell(t)
	for unit, command := range map[string]string{"meta": "meta", "store": "store", "gateway": "gateway", "tikv": "tikv",
		"backup": "backup", "standby": "restore"} {
		files := readFile(t, "../../deploy/systemd/perkv-"+unit+".service") +
			readFile(t, "../../deploy/systemd/"+unit+".env")
		names, help := regexp.MustCompile(`PERKV_\w+`).FindAllString(files, -1), s.runCommand(command, "--help")
		if len(names) == 0 || slices.ContainsFunc(names, func(name string) bool {
			return !strings.Contains(help, "($"+name+")")
		}) {
			t.Errorf("the files of %s set %v: expected only variables of\n%s", command, names, help)
		}
	}
}

func TestShellsCompleteCommandsFlagsAndValues(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	// Each script prints the candidates for the command line in its first argument. zsh's completion system needs a
	// terminal, so its script replaces the function that receives the candidates.
	scripts := map[string][]string{
		"bash": {"-c", `eval "$(perkv completion bash)"; read -ra COMP_WORDS <<<"$1"; COMP_CWORD=$((${#COMP_WORDS[@]}-1))
			_perkv; printf '%s\n' "${COMPREPLY[@]}"`, "bash"},
		"zsh": {"-f", "-c", `compdef() { :; }; _describe() { print -rl -- ${(M)${${(P)2}%%:*}:#$words[-1]*}; }
			eval "$(perkv completion zsh)"; words=(${=1}); CURRENT=$#words; _perkv`, "zsh"},
		"fish": {"--no-config", "-c", `perkv completion fish | source; complete --do-complete $argv[1] | cut -f1`},
	}
	for shellName, arguments := range scripts {
		t.Run(shellName, func(t *testing.T) {
			if _, err := exec.LookPath(shellName); err != nil {
				t.Skip(err)
			}
			s := newShell(t)
			for line, expected := range map[string]string{
				"perkv clu": "cluster", "perkv range tr": "transfer-leader", "perkv completion zs": "zsh",
				"perkv cluster start --directory d --store-co": "--store-count", "perkv bench wallet --skew mer": "merchant",
			} {
				if actual := s.runProgram(shellName, append(slices.Clone(arguments), line)...); actual != expected+"\n" {
					t.Errorf("candidates for %q are %q: expected %q", line, actual, expected)
				}
			}
		})
	}
}

func TestDemoKeepsRunningUntilInterrupted(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s, directory := newShell(t), t.TempDir()
	logPath := filepath.Join(t.TempDir(), "demo.log")
	logFile, err := os.Create(logPath)
	if err != nil {
		t.Fatal(err)
	}
	defer logFile.Close()
	demo := exec.CommandContext(t.Context(), binaryPath,
		"demo", "--duration", "3s", "--wallet-count", "1000", "--rate", "50", "--keep-running")
	demo.Env, demo.Stderr = append(slices.Clone(s.environment), "TMPDIR="+directory), logFile
	demo.Cancel = func() error { return demo.Process.Signal(syscall.SIGTERM) }
	if err := demo.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = demo.Wait() })
	var match []string
	waitUntil(t, "the demo has finished its run", func() bool {
		log := readFile(t, logPath)
		if strings.Contains(log, "Stopped the cluster") {
			t.Fatalf("the demo stopped:\n%s", log)
		}
		match = regexp.MustCompile(`Ctrl-C. Dashboard: (\S+)`).FindStringSubmatch(log)
		return match != nil
	})
	requireHTTP(t, nil, match[1]+"api/status", http.StatusOK, `"stores"`)
	sendSignal(t, demo.Process.Pid, syscall.SIGINT)
	if err := demo.Wait(); err != nil {
		t.Errorf("demo: %v: expected exit code 0\n%s", err, readFile(t, logPath))
	}
	requireEmptyDirectory(t, directory)
}
