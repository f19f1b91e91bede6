package engine

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func newTestConfig() Config {
	return Config{FS: vfs.NewMem(), Directory: "engine", MemoryLimit: MinMemoryLimit}
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
