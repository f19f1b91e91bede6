// Package testbinary provides the perkv binary to the tests that run it. Go's build cache links it once for all of them.
package testbinary

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
)

// moduleRoot is relative to the directory of a suite, test/NAME.
const moduleRoot = "../.."

// Build writes the binary of the checkout to path.
func Build(path string) error {
	// The test cache records the files that a test visits, so a change to the binary's sources reruns the tests.
	for _, root := range []string{"client", "cmd", "internal", "proto"} {
		err := fs.WalkDir(os.DirFS(moduleRoot), root, func(_ string, _ fs.DirEntry, err error) error { return err })
		if err != nil {
			return err
		}
	}
	// Unlike `go build`, `go run` caches the executable. The flag -exec makes it run `cp EXECUTABLE path`.
	if output, err := exec.Command("go", "run", "-exec", "cp", moduleRoot+"/cmd/perkv", path).CombinedOutput(); err != nil {
		return fmt.Errorf("build perkv: %w\n%s", err, output)
	}
	return nil
}
