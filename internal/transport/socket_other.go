//go:build !linux

package transport

import (
	"net"
	"time"
)

// readRoundTrip returns 0, so connections are paced only on Linux.
func readRoundTrip(*net.TCPConn) time.Duration { return 0 }

func delayAcknowledgements(*net.TCPConn) {}
