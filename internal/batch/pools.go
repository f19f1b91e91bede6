package batch

import (
	"sync"

	"github.com/perkv/perkv/internal/coordinator"
)

// pools reuses the memory of members, groups and exchanges. A released object refers to no key or value.
type pools struct{ members, groups, exchanges sync.Pool }

func (p *pools) acquireMember() *member {
	if m, isReused := p.members.Get().(*member); isReused {
		return m
	}
	return &member{signals: make(chan signal, 1)}
}

// releaseMember takes a member that is at no home: its signalDone was the last access by another goroutine.
func (p *pools) releaseMember(m *member) {
	*m = member{signals: m.signals}
	p.members.Put(m)
}

// acquireGroup returns a group whose slices are empty, and zero up to their capacity.
func (p *pools) acquireGroup() *group {
	if g, isReused := p.groups.Get().(*group); isReused {
		return g
	}
	return new(group)
}

func (p *pools) releaseGroup(g *group) {
	mutations := g.transaction.Mutations
	clear(g.members)
	clear(g.cells)
	clear(mutations)
	*g = group{members: g.members[:0], cells: g.cells[:0], transaction: coordinator.Transaction{Mutations: mutations[:0]}}
	p.groups.Put(g)
}

func (p *pools) acquireExchange() *reserveExchange {
	if exchange, isReused := p.exchanges.Get().(*reserveExchange); isReused {
		return exchange
	}
	return new(reserveExchange)
}

func (p *pools) releaseExchange(exchange *reserveExchange) {
	*exchange = reserveExchange{}
	p.exchanges.Put(exchange)
}
