package faults

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// newProcessAttributes makes a node end with the test process.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}

// findSocket returns the name of the socket at the other end of an accepted loopback connection, or "".
func findSocket(connection net.Conn) string {
	table, _ := os.ReadFile("/proc/net/tcp")
	ports := fmt.Sprintf(":%04X 0100007F:%04X 01 ", // State 01 is ESTABLISHED.
		connection.RemoteAddr().(*net.TCPAddr).Port, connection.LocalAddr().(*net.TCPAddr).Port)
	_, rest, isFound := strings.Cut(string(table), ports)
	if !isFound {
		return ""
	}
	line, _, _ := strings.Cut(rest, "\n")
	const inodeIndex = 5
	return "socket:[" + strings.Fields(line)[inodeIndex] + "]"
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
