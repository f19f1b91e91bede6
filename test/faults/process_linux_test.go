package faults

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
)

// newProcessAttributes makes a node end with the test process.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}

// listConnections returns the ports of every established IPv4 socket, by the socket's name.
func listConnections() map[string]portPair {
	const stateIndex, inodeIndex, establishedState = 3, 9, "01"
	parsePort := func(address string) int {
		_, text, _ := strings.Cut(address, ":")
		port, _ := strconv.ParseUint(text, 16, 16)
		return int(port)
	}
	table, _ := os.ReadFile("/proc/net/tcp")
	connections := map[string]portPair{}
	for line := range strings.Lines(string(table)) {
		if fields := strings.Fields(line); len(fields) > inodeIndex && fields[stateIndex] == establishedState {
			connections["socket:["+fields[inodeIndex]+"]"] = portPair{parsePort(fields[1]), parsePort(fields[2])}
		}
	}
	return connections
}

// listSockets returns the names of the open files of a process, which include its sockets.
func listSockets(pid int) (names []string) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
	for _, path := range paths {
		name, _ := os.Readlink(path)
		names = append(names, name)
	}
	return names
}
