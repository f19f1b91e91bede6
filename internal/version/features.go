package version

// Each feature is one declaration: `var Name = Feature{Version3}`, or `var Name = newSafetyFix(Version3, "description")` if
// its absence risks data or a wrong answer. A new feature belongs to Latest unless a release has shipped that version.

// WritePause is transport.MethodPauseWrites, which lets a TiKV DeleteRange finish beside steady writes.
var WritePause = Feature{Version2}

// OnePhaseCommit covers the requests that lock and commit the primary's range in one command.
var OnePhaseCommit = Feature{Version2}

// LiveAdministration is the change of settings on a running cluster, and the maintenance of nodes.
var LiveAdministration = Feature{Version2}

// TermPromises gates nothing: a store asks for promises from its first start. The fix is complete once every node syncs them,
// which finalization proves.
var TermPromises = newSafetyFix(Version2, "old disks among five replicas cannot lose a commit")

// Incidents covers the incident log, the nodes' outboxes, and the merge of a diverged meta member's state.
var Incidents = newSafetyFix(Version2, "a possible loss of data after disk faults on a majority is reported")

// WitnessQuorum gates the stored quorum of the witnesses. Their protection is complete once every meta member has this build.
var WitnessQuorum = newSafetyFix(Version2, "old disks on the meta members cannot hide a commit or repeat a timestamp")

// OutcomeColumn is storage format 4, in which version GC saves the outcomes of the commit records that it deletes.
var OutcomeColumn = newSafetyFix(Version2, "a commit token resolves for the outcome retention, not only for the GC retention")

// ChangeFeed is transport.MethodReadChanges.
var ChangeFeed = Feature{Version2}

// NamedClientHold lets the hold of a read-only client end with the name of that client.
var NamedClientHold = Feature{Version2}

// MajorityRecovery covers the commands of `perkv recover`, the idle marks of ranges, and
// the summary of meta's state that the witnesses save for them.
var MajorityRecovery = Feature{Version2}

// ExtendedFenceRecord covers FenceRecord.writer_nonce, with which a stop record stays valid after a fence update without a response,
// and FenceRecord.lost_required_node_ids.
var ExtendedFenceRecord = Feature{Version2}

// ReadAttestations is transport.MethodAttestRangeTerms. A client uses it only with a voter list, which a leader sends once this is active.
var ReadAttestations = Feature{Version2}

// SequencedValues covers sequenced inserts and appended results in batches.
var SequencedValues = Feature{Version2}

// EventHistory covers the files of the event history on meta members, and the methods that copy and query it.
var EventHistory = Feature{Version2}

// ContinuousBackup covers the reports of backups and restores to meta, and the restore state of ranges.
var ContinuousBackup = Feature{Version2}

// LogRelocation is the record of the Raft log that moves entries without replacing the later ones.
var LogRelocation = Feature{Version2}
