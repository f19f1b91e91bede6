package localcluster

import "testing"

func TestReservedPortsAreDisjoint(t *testing.T) {
	// Without the reservation, two of these runs would overlap with a probability above 99%.
	const reservationCount, portCount = 80, 10
	isReserved := map[int]bool{}
	for range reservationCount {
		ports, err := ReservePorts(portCount)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(ports.Release)
		for port := ports.BasePort; port < ports.BasePort+portCount; port++ {
			if isReserved[port] {
				t.Fatalf("port %d is reserved twice", port)
			}
			isReserved[port] = true
		}
	}
}
