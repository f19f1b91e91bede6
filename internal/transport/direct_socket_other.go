//go:build !linux || race

package transport

import "net"

func newDirectSocket(socket net.Conn) net.Conn { return socket }
