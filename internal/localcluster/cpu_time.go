package localcluster

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"
)

// SumCPUTimes returns the user and system CPU time of the running processes. It requires Linux.
func SumCPUTimes(processes ...*Node) (total time.Duration, err error) {
	const tickDuration = 10 * time.Millisecond
	for _, node := range processes {
		content, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", node.PID))
		if err != nil {
			return 0, err
		}
		for _, field := range strings.Fields(string(content))[13:15] {
			tickCount, err := strconv.Atoi(field)
			if err != nil {
				return 0, err
			}
			total += time.Duration(tickCount) * tickDuration
		}
	}
	return total, nil
}
