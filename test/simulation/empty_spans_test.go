package simulation

import "github.com/perkv/perkv/internal/mvcc"

// Every scan of a seed is compared with the records that it skips.
func init() { mvcc.EnableEmptySpanVerification() }
