package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	// maxRefreshWait is the time for which a dial waits for a look-up, if its name has had IP addresses before.
	maxRefreshWait = 200 * time.Millisecond
	// nextHostDelay separates the dials to the IP addresses of one name, unless the earlier one fails sooner.
	nextHostDelay = 200 * time.Millisecond
)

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
	case <-p.ctx.Done(): // The system's resolver does not notice a cancellation.
		err = p.ctx.Err()
	case <-timeout:
		err = fmt.Errorf("look up host %q: no name server has responded yet", host)
	}
	if hosts, isKnown := p.hosts.lastHosts.Load(host); isKnown {
		return hosts.([]string), nil
	}
	return nil, err
}

type dialResult struct {
	socket net.Conn
	err    error
}

// dialHosts returns a connection to the first of hosts that accepts one at the port of address, or the first error. The dials overlap,
// so that an IP address that drops packets delays the others only briefly.
func (p *Pool) dialHosts(hosts []string, address string) (net.Conn, error) {
	_, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(p.ctx)
	defer cancel()
	results := make(chan dialResult)
	dialHost := func(host string) {
		dialCtx, cancelDial := context.WithTimeout(ctx, dialTimeout)
		defer cancelDial()
		socket, err := p.config.Network.Dial(dialCtx, net.JoinHostPort(host, port))
		select {
		case results <- dialResult{socket, err}:
		case <-ctx.Done():
			if err == nil {
				_ = socket.Close()
			}
		}
	}
	var firstError error
	for pendingCount := 0; len(hosts) > 0 || pendingCount > 0; {
		var nextDial <-chan time.Time
		if len(hosts) > 0 {
			host := hosts[0]
			p.goroutines.Go(func() { dialHost(host) })
			hosts, pendingCount, nextDial = hosts[1:], pendingCount+1, time.After(nextHostDelay)
		}
		select {
		case result := <-results:
			if result.err == nil {
				return result.socket, nil
			}
			firstError, pendingCount = cmp.Or(firstError, result.err), pendingCount-1
		case <-nextDial:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return nil, firstError
}
