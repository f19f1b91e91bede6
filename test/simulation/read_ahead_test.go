package simulation

import "github.com/perkv/perkv/internal/mvcc"

// The simulation has too few keys for the default number of misses.
func init() { mvcc.EnableEagerReadAhead() }
