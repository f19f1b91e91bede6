package simulation

import "github.com/perkv/perkv/internal/mvcc"

// The simulation has too few keys for the default numbers of misses and absent keys.
func init() { mvcc.EnableEagerBackgroundReads() }
