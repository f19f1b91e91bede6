package transport

import (
	"os"
	"strconv"
	"strings"
)

// cpuTicks is the time that the machine's CPUs have spent since its start.
type cpuTicks struct{ idle, total uint64 }

// readCPUTicks returns zeros on a system without /proc/stat.
func readCPUTicks() cpuTicks {
	file, err := os.Open("/proc/stat")
	if err != nil {
		return cpuTicks{}
	}
	defer func() { _ = file.Close() }()
	var buffer [256]byte
	size, _ := file.Read(buffer[:])
	return parseCPUTicks(string(buffer[:size]))
}

// parseCPUTicks reads the first line of /proc/stat. Time that a hypervisor has taken is not idle.
func parseCPUTicks(text string) (ticks cpuTicks) {
	const idleIndex, ioWaitIndex, stealIndex = 4, 5, 8 // The later fields repeat parts of the earlier ones.
	line, _, _ := strings.Cut(text, "\n")
	for index, field := range strings.Fields(line) {
		count, err := strconv.ParseUint(field, 10, 64)
		if err != nil || index > stealIndex {
			continue
		}
		if ticks.total += count; index == idleIndex || index == ioWaitIndex {
			ticks.idle += count
		}
	}
	return ticks
}

// idleMeter averages the idle part of the machine's CPU time. Its zero value reports an idle machine.
type idleMeter struct {
	previous     cpuTicks
	busyFraction float64
}

func (m *idleMeter) measureIdleFraction(current cpuTicks) float64 {
	if m.previous.total != 0 && current.total > m.previous.total {
		idleFraction := (float64(current.idle) - float64(m.previous.idle)) / float64(current.total-m.previous.total)
		m.busyFraction += (1 - min(max(idleFraction, 0), 1) - m.busyFraction) / 2
	}
	m.previous = current
	return 1 - m.busyFraction
}
