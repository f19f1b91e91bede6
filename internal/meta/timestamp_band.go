package meta

import "github.com/perkv/perkv/internal/kv"

// GetTimestampBand implements oracle.Group.
func (l *leader) GetTimestampBand() kv.TimestampBand { return l.getState().Lineage.GetTimestampBand() }
