package restartmodel

import (
	"slices"
	"testing"
)

// This file checks when a stop record is valid, which the other models take as given. It follows one store and its FenceRecord through
// starts, updates whose request or response is delayed or lost, crashes, graceful stops, old disks and a recovery of meta. See
// stop_record.go in internal/multiraft.

const (
	ruleWriterNonce       rule = "writer_nonce"        // An update of the stopping process itself leaves its stop record valid.
	ruleNonceMatch        rule = "nonce_match"         // No other update does.
	ruleStartWithoutNonce rule = "start_without_nonce" // The first update of a start has no nonce, because the log has the previous one.
	ruleEpochVersion      rule = "epoch_version"       // No version recurs after a recovery of meta.
)

const (
	maxStartCount       = 3
	maxUpdateCount      = 5
	firstVersionInEpoch = 100
)

// fenceVersion is the part of a FenceRecord, of an update or of a stop record that the rules compare. A version of 0 is an absent record.
type fenceVersion struct{ version, nonce uint8 }

type storeDisk struct {
	nonce      uint8 // Of the log.
	stopRecord fenceVersion
}

type processPhase uint8

const (
	phaseDown processPhase = iota
	phaseStarting
	phaseRunning
)

type stopRecordState struct {
	record, update          fenceVersion // In meta, and in flight with the version that it expects.
	disk, image             storeDisk
	phase                   processPhase
	knownVersion            uint8
	lastNonce               uint8 // Of the last process that has run, and so may have sent messages.
	startCount, updateCount uint8
	hasUpdate, isOwnUpdate  bool
	isRecovered             bool
	isCleanStop             bool // No start, old disk or recovery has followed the last graceful stop.
}

// isStopRecordValid follows isFromLastProcess.
func (m model) isStopRecordValid(s stopRecordState) bool {
	stop := s.disk.stopRecord
	isOwnUpdate := s.record.version == stop.version+1 && m.hasRule(ruleWriterNonce) && (s.record.nonce == stop.nonce || !m.hasRule(ruleNonceMatch))
	return stop.nonce != 0 && s.record.version != 0 && (s.record.version == stop.version || isOwnUpdate)
}

func (m model) listStopRecordSuccessors(s stopRecordState) (successors []stopRecordState) {
	addStep := func(isEnabled bool, apply func(*stopRecordState)) {
		if next := s; isEnabled {
			apply(&next)
			successors = append(successors, next)
		}
	}
	addStep(s.phase == phaseDown && s.startCount < maxStartCount, func(s *stopRecordState) {
		s.phase, s.knownVersion, s.startCount, s.isCleanStop = phaseStarting, s.record.version, s.startCount+1, false
	})
	addStep(s.phase != phaseDown && s.updateCount < maxUpdateCount, func(s *stopRecordState) { // It loses any earlier update in flight.
		s.update, s.hasUpdate, s.isOwnUpdate, s.updateCount = fenceVersion{s.knownVersion, s.disk.nonce}, true, true, s.updateCount+1
		if s.phase == phaseStarting && m.hasRule(ruleStartWithoutNonce) {
			s.update.nonce = 0
		}
	})
	for _, hasResponse := range []bool{false, true} {
		addStep(s.hasUpdate && (s.isOwnUpdate || !hasResponse), func(s *stopRecordState) { m.applyUpdate(s, hasResponse) })
	}
	addStep(s.phase != phaseDown, func(s *stopRecordState) { s.phase, s.isOwnUpdate = phaseDown, false })
	addStep(s.phase == phaseRunning, func(s *stopRecordState) {
		s.phase, s.isOwnUpdate, s.isCleanStop, s.disk.stopRecord = phaseDown, false, !s.isRecovered, fenceVersion{s.knownVersion, s.disk.nonce}
	})
	addStep(true, func(s *stopRecordState) { s.image = s.disk })
	addStep(s.phase == phaseDown, func(s *stopRecordState) { s.disk, s.isCleanStop = s.image, false })
	addStep(!s.isRecovered, func(s *stopRecordState) { s.record, s.isRecovered, s.isCleanStop = fenceVersion{}, true, false })
	return successors
}

// applyUpdate follows Draft.updateFences, and fencer.saveRecord if the response arrives.
func (m model) applyUpdate(s *stopRecordState, hasResponse bool) {
	isApplied := s.update.version == s.record.version
	if isApplied {
		if s.record = (fenceVersion{s.record.version + 1, s.update.nonce}); s.isRecovered && m.hasRule(ruleEpochVersion) {
			s.record.version = max(s.record.version, firstVersionInEpoch)
		}
	}
	if s.update, s.hasUpdate, s.isOwnUpdate = (fenceVersion{}), false, false; !hasResponse {
		return
	}
	if s.knownVersion = s.record.version; isApplied && s.phase == phaseStarting {
		s.phase, s.disk.nonce, s.lastNonce = phaseRunning, s.startCount, s.startCount
	}
}

// searchStopRecords returns the kinds of errors that the model can reach.
func (m model) searchStopRecords() (errorKinds []string) {
	queue, visited := []stopRecordState{{}}, map[stopRecordState]bool{{}: true}
	for ; len(queue) > 0; queue = queue[1:] {
		switch s := queue[0]; {
		case m.isStopRecordValid(s) && s.disk.stopRecord.nonce != s.lastNonce:
			errorKinds = append(errorKinds, "accepts an outdated record")
		case !m.isStopRecordValid(s) && s.isCleanStop:
			errorKinds = append(errorKinds, "rejects the last record")
		}
		for _, next := range m.listStopRecordSuccessors(queue[0]) {
			if !visited[next] {
				visited[next], queue = true, append(queue, next)
			}
		}
	}
	slices.Sort(errorKinds)
	return slices.Compact(errorKinds)
}

func TestEachRuleForStopRecordsIsNecessary(t *testing.T) {
	for removedRule, expected := range map[rule][]string{
		"":                    nil,
		ruleWriterNonce:       {"rejects the last record"},
		ruleNonceMatch:        {"accepts an outdated record"},
		ruleStartWithoutNonce: {"accepts an outdated record"},
		ruleEpochVersion:      {"accepts an outdated record"},
	} {
		if errorKinds := (model{removedRule: removedRule}).searchStopRecords(); !slices.Equal(errorKinds, expected) {
			t.Errorf("the model without rule=%q has the errors %q: expected %q", removedRule, errorKinds, expected)
		}
	}
}
