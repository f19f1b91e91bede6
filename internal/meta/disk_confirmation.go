package meta

// isDiskConfirmed implements multiraft.Config.IsDiskConfirmed. The other members then rely on this log in place of an absent one, so
// the proof must hold even if some witnesses were rolled back too. Witnesses with zones give only a read quorum, because meta must
// restart without a zone. See journal/bugs/old-witness-confirms-old-members.md.
func (m *member) isDiskConfirmed() bool {
	newest := m.getNewestState()
	hasZones := newest.CountLargestZone(newest.ListWitnesses()) > 0
	return len(m.listUnconfirmingStores()) == 0 && (hasZones || m.diskCheck.isHistoryWitnessed.Load() || m.isConfirmedByWitnesses())
}
