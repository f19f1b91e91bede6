package transport

import (
	"context"
	"errors"
	"net"
	"slices"
	"time"

	"github.com/perkv/perkv/internal/retry"
)

const minResolutionInterval = 2 * time.Second

// errStaleAddress ends a connection whose host name has moved. The IP address that it had may belong to another node of the cluster,
// which passes the handshake and responds to pings.
var errStaleAddress = errors.New("the host name now resolves to another IP address")

// watchHostName calls abort once the Peer's host name leads to another IP address than remote. A name is most likely stale at the dial,
// so the interval is half of the connection's age, and an old connection costs the name server almost nothing.
func (p *Peer) watchHostName(ctx context.Context, remote net.Addr, abort context.CancelCauseFunc) {
	name, remoteHost := getHost(p.address), getHost(remote.String())
	if !isHostName(name) || name == remoteHost || p.IsLocal() {
		return
	}
	p.pool.goroutines.Go(func() {
		for startTime := time.Now(); retry.Sleep(ctx, max(time.Since(startTime)/2, minResolutionInterval)) == nil; {
			if p.hasHostNameMoved(ctx, name, remoteHost) {
				abort(errStaleAddress)
			}
		}
	})
}

// hasHostNameMoved also requires a server at the new IP address, because an operator may change a name before moving its node.
func (p *Peer) hasHostNameMoved(ctx context.Context, name, remoteHost string) bool {
	var hosts []string
	select {
	case result := <-p.pool.startLookup(name):
		hosts = result.Val.([]string)
	case <-ctx.Done():
	}
	if len(hosts) == 0 || slices.Contains(hosts, remoteHost) {
		return false
	}
	socket, err := p.pool.dialHosts(hosts, p.address)
	if err != nil {
		return false
	}
	_ = socket.Close()
	return getHost(socket.RemoteAddr().String()) != remoteHost
}

func getHost(address string) string {
	host, _, _ := net.SplitHostPort(address) // The dial reports a malformed address.
	return host
}
