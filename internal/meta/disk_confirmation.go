package meta

// isDiskConfirmed implements multiraft.Config.IsDiskConfirmed. The other members then rely on this log in place of an absent one, so
// the proof must hold even if some witnesses were rolled back too. See journal/bugs/old-witness-confirms-old-members.md.
func (m *member) isDiskConfirmed() bool {
	return len(m.listUnconfirmingStores()) == 0 && (m.diskCheck.isHistoryWitnessed.Load() || m.canWitnessesReplaceVoter())
}
