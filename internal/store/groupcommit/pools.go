package groupcommit

import (
	"github.com/perkv/perkv/internal/coordinator"
	"github.com/perkv/perkv/internal/syncutil"
)

// pools reuses the memory of members, groups and exchanges. A released object refers to no key or value.
type pools struct {
	members   syncutil.Pool[member]
	groups    syncutil.Pool[group] // The slices of each are empty, and zero up to their capacity.
	exchanges syncutil.Pool[reserveExchange]
}

func (p *pools) acquireMember() *member {
	m := p.members.Get()
	if m.signals == nil {
		m.signals = make(chan signal, 1)
	}
	return m
}

// releaseMember takes a member that is at no home: its signalDone was the last access by another goroutine.
func (p *pools) releaseMember(m *member) {
	*m = member{signals: m.signals}
	p.members.Put(m)
}

func (p *pools) releaseGroup(g *group) {
	mutations := g.transaction.Mutations
	clear(g.members)
	clear(g.cells)
	clear(mutations)
	*g = group{members: g.members[:0], cells: g.cells[:0], transaction: coordinator.Transaction{Mutations: mutations[:0]}}
	p.groups.Put(g)
}

func (p *pools) releaseExchange(exchange *reserveExchange) {
	*exchange = reserveExchange{}
	p.exchanges.Put(exchange)
}
