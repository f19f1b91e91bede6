package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

// maxRefreshWait is the time for which a dial waits for a look-up, if its name has had IP addresses before.
const maxRefreshWait = 200 * time.Millisecond

// hostTable resolves the host names of a Pool. A look-up outlasts the dial that has started it, because the system's resolver
// tries its second name server only after seconds.
type hostTable struct {
	lookups   singleflight.Group
	lastHosts sync.Map // The []string of each name's last successful look-up.
}

func isHostName(host string) bool {
	_, err := netip.ParseAddr(host)
	return err != nil && host != ""
}

// startLookup starts or joins a look-up of name. The result's Val is a []string.
func (p *Pool) startLookup(name string) <-chan singleflight.Result {
	return p.hosts.lookups.DoChan(name, func() (any, error) {
		hosts, err := p.config.Network.LookupHost(p.ctx, name)
		if err == nil {
			p.hosts.lastHosts.Store(name, hosts)
		} else if dnsError, ok := errors.AsType[*net.DNSError](err); ok && dnsError.IsNotFound {
			p.hosts.lastHosts.Delete(name)
		}
		return hosts, err
	})
}

// resolveHost returns the IP addresses of host, or its previous ones if the name servers are slow or fail. Without those, a node waits
// for dialTimeout and then dials again. A client waits for the look-up, because it tries each endpoint once.
func (p *Pool) resolveHost(host string) ([]string, error) {
	if !isHostName(host) {
		return []string{host}, nil
	}
	var timeout <-chan time.Time
	if _, isKnown := p.hosts.lastHosts.Load(host); isKnown {
		timeout = time.After(maxRefreshWait)
	} else if p.config.IsNode {
		timeout = time.After(dialTimeout)
	}
	var err error
	select {
	case result := <-p.startLookup(host):
		err = result.Err
	case <-timeout:
		err = fmt.Errorf("look up host %q: no name server has responded yet", host)
	}
	if hosts, isKnown := p.hosts.lastHosts.Load(host); isKnown {
		return hosts.([]string), nil
	}
	return nil, err
}

// dialHosts returns a connection to the first of hosts that accepts one at the port of address, or the first error.
func (p *Pool) dialHosts(hosts []string, address string) (net.Conn, error) {
	_, port, firstError := net.SplitHostPort(address)
	if firstError != nil {
		return nil, firstError
	}
	for _, host := range hosts {
		ctx, cancel := context.WithTimeout(p.ctx, dialTimeout)
		socket, err := p.config.Network.Dial(ctx, net.JoinHostPort(host, port))
		if cancel(); err == nil {
			return socket, nil
		}
		if firstError == nil {
			firstError = err
		}
	}
	return nil, firstError
}
