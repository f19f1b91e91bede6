//go:build !linux

package faults

import (
	"net"
	"syscall"
)

// canIdentifyCallers is false without /proc: the proxies then treat every caller as a client.
const canIdentifyCallers = false

func newProcessAttributes() *syscall.SysProcAttr { return nil }

func findSocket(net.Conn) string { return "" }

func listSockets(int) []string { return nil }
