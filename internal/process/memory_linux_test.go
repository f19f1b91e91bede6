package process

import (
	"math"
	"testing"
	"testing/fstest"
)

func TestCgroupLimitIsTheLowestOfTheHierarchy(t *testing.T) {
	for expected, files := range map[int64]map[string]string{
		math.MaxInt64: {"proc/self/cgroup": "0::/\n", "sys/fs/cgroup/memory.max": "max\n"},
		100: {
			"proc/self/cgroup": "0::/a/b\n", "sys/fs/cgroup/a/b/memory.max": "200\n", "sys/fs/cgroup/a/memory.max": "100\n",
		},
		200: {"proc/self/cgroup": "0::/a\n", "sys/fs/cgroup/a/memory.max": "max\n", "sys/fs/cgroup/a/memory.high": "200\n"},
		300: {"proc/self/cgroup": "5:cpu:/x\n4:memory:/docker/x\n", "sys/fs/cgroup/memory/memory.limit_in_bytes": "300\n"},
	} {
		root := fstest.MapFS{}
		for path, content := range files {
			root[path] = &fstest.MapFile{Data: []byte(content)}
		}
		if actual := readCgroupMemoryLimit(root); actual != expected {
			t.Errorf("limit for %q is %d: expected %d", files, actual, expected)
		}
	}
}
