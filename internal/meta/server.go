package meta

import (
	"context"

	"github.com/perkv/perkv/internal/node"
)

// Server is one meta node.
type Server struct{}

// NewServer locks the data directory and listens, or fails at once.
func NewServer(config node.Config) (*Server, error) { panic("unimplemented") }

// Run serves until ctx ends, then hands over leadership, releases everything and returns nil.
// It returns an error if the node cannot continue.
func (s *Server) Run(ctx context.Context) error { panic("unimplemented") }

// CheckHealth returns nil if the node is serving, and otherwise the reason why it is not.
func (s *Server) CheckHealth() error { panic("unimplemented") }
