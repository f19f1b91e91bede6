package version

// TermLeaders activates MetaTick.leader_nonce, from which MetaState.term_leaders and EntryId.leader_nonce follow. Until then, nothing proves
// that a meta member has the last witnessed entry, so members on old disks do not resume.
var TermLeaders = Feature{Version3}
