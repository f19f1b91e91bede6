//go:build cgo && linux

package process

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestMallocArenasAreLimitedUnlessTheCallerChose(t *testing.T) {
	if os.Getenv("IS_CHILD") != "" {
		ConfigureMalloc()
		fmt.Printf("pid=%d arenas=%s\n", os.Getpid(), os.Getenv("MALLOC_ARENA_MAX"))
		return
	}
	for expected, variables := range map[string][]string{"2": nil, "5": {"MALLOC_ARENA_MAX=5"}} {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
		child.Env = append(variables, "IS_CHILD=1")
		output, err := child.Output()
		if err != nil {
			t.Fatal(err)
		}
		if line := fmt.Sprintf("pid=%d arenas=%s\n", child.Process.Pid, expected); !strings.HasPrefix(string(output), line) {
			t.Fatalf("child printed %q: expected %q", output, line)
		}
	}
}
