//go:build !linux

package faults

import (
	"syscall"
)

// Without /proc, the proxies treat every caller as a client.

func newProcessAttributes() *syscall.SysProcAttr { return nil }

func listConnections() map[string]portPair { return nil }

func listSockets(int) []string { return nil }
