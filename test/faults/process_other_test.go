//go:build !linux

package faults

import (
	"net"
	"syscall"
)

// Without /proc, the proxies treat every caller as a client.

func newProcessAttributes() *syscall.SysProcAttr { return nil }

func findSocket(net.Conn) string { return "" }

func listSockets(int) []string { return nil }
