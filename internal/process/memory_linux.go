package process

import (
	"io/fs"
	"math"
	"os"
	"path"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// GetMemorySize returns the bytes of memory of the machine or, if it is lower, the limit of the process's cgroup.
func GetMemorySize() (int64, error) {
	var info unix.Sysinfo_t
	if err := unix.Sysinfo(&info); err != nil {
		return 0, os.NewSyscallError("sysinfo", err)
	}
	return min(int64(info.Totalram)*int64(info.Unit), readCgroupMemoryLimit(os.DirFS("/"))), nil
}

// readCgroupMemoryLimit returns the lowest limit of the process's cgroup and its ancestors, for cgroup v1 and v2.
func readCgroupMemoryLimit(root fs.FS) int64 {
	limit := int64(math.MaxInt64)
	memberships, _ := fs.ReadFile(root, "proc/self/cgroup") // Without cgroups there is no limit.
	for line := range strings.Lines(string(memberships)) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(fields) != 3 {
			continue
		}
		mountPoint, fileNames := "sys/fs/cgroup", []string{"memory.max", "memory.high"}
		if fields[1] == "memory" {
			mountPoint, fileNames = "sys/fs/cgroup/memory", []string{"memory.limit_in_bytes"}
		} else if fields[1] != "" {
			continue
		}
		for group := path.Join("/", fields[2]); ; group = path.Dir(group) {
			for _, fileName := range fileNames {
				content, _ := fs.ReadFile(root, path.Join(mountPoint, group, fileName))
				if value, err := strconv.ParseInt(strings.TrimSpace(string(content)), 10, 64); err == nil {
					limit = min(limit, value)
				}
			}
			if group == "/" {
				break
			}
		}
	}
	return limit
}
