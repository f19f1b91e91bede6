package dashboard

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"github.com/perkv/perkv/internal/admin"
)

// Source gets the status through one meta member, and follows the leader from there. It connects on first use, because
// the member may not belong to a cluster yet. It is safe for concurrent use.
type Source struct {
	address   string
	tlsConfig *tls.Config
	sessions  chan *admin.Session // Holds the session, or nil, except while a call opens it.
}

// NewSource returns a Source for the meta member at address. A nil tlsConfig selects plaintext.
func NewSource(address string, tlsConfig *tls.Config) *Source {
	s := &Source{address: address, tlsConfig: tlsConfig, sessions: make(chan *admin.Session, 1)}
	s.sessions <- nil
	return s
}

// GetStatus asks the meta leader for the status.
func (s *Source) GetStatus(ctx context.Context) (*admin.Status, error) {
	session, err := s.getSession(ctx)
	if err != nil {
		return nil, err
	}
	return session.GetStatus(ctx)
}

// GetHistory returns the events, charts and load of the last period.
func (s *Source) GetHistory(ctx context.Context, period time.Duration) (*admin.History, error) {
	session, err := s.getSession(ctx)
	if err != nil {
		return nil, err
	}
	return session.GetHistory(ctx, period)
}

func (s *Source) getSession(ctx context.Context) (session *admin.Session, err error) {
	session, isOpen := <-s.sessions
	if !isOpen {
		return nil, net.ErrClosed
	}
	if session == nil {
		session, err = admin.OpenSession(ctx, []string{s.address}, s.tlsConfig)
	}
	s.sessions <- session
	return session, err
}

// Close disconnects, which fails the pending calls. It must be called at most once.
func (s *Source) Close() {
	if session := <-s.sessions; session != nil {
		session.Close()
	}
	close(s.sessions)
}
