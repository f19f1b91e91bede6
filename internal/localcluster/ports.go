package localcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
)

const (
	// Random ports lie below the ephemeral ones, which another socket could take while a node is down.
	minRandomPort       = 10000
	randomPortCount     = 10000
	maxPortAttemptCount = 100
)

// PortReservation is a run of free TCP ports that no other call of ReservePorts returns, in any process, until Release.
// It binds the UDP ports of the same numbers, which leaves the TCP ports to the nodes.
type PortReservation struct {
	BasePort int
	sockets  []net.PacketConn
}

// ReservePorts reserves count consecutive random ports.
func ReservePorts(count int) (*PortReservation, error) {
	for attemptCount := 1; ; attemptCount++ {
		r := &PortReservation{BasePort: minRandomPort + rand.IntN(randomPortCount-count)}
		err := r.bindSockets(count)
		if err == nil {
			return r, nil
		}
		if r.Release(); attemptCount == maxPortAttemptCount {
			return nil, err
		}
	}
}

func (r *PortReservation) bindSockets(count int) error {
	for index := range count {
		socket, err := net.ListenPacket("udp", FormatAddress(r.BasePort+index))
		if err != nil {
			return err
		}
		r.sockets = append(r.sockets, socket)
	}
	_, err := findFreeAddresses(r.BasePort, count)
	return err
}

// Release ends the reservation.
func (r *PortReservation) Release() {
	for _, socket := range r.sockets {
		socket.Close()
	}
}

// FormatAddress returns the loopback address with port.
func FormatAddress(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

// findFreeAddresses checks the ports before any node starts, so that no new node contacts another cluster's member.
func findFreeAddresses(basePort, count int) ([]string, error) {
	addresses := make([]string, count)
	for index := range addresses {
		addresses[index] = FormatAddress(basePort + index)
		listener, err := net.Listen("tcp", addresses[index])
		if err != nil {
			return nil, fmt.Errorf("%w: choose a --base-port that starts %d free ports", err, count)
		}
		listener.Close()
	}
	return addresses, nil
}
