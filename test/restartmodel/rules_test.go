package restartmodel

import (
	"flag"
	"fmt"
	"testing"

	"github.com/perkv/perkv/internal/testutil/testtier"
)

var isExhaustive = flag.Bool("exhaustive", false, "also search the models that take up to 3 minutes and 6 GiB each")

var (
	crashLeader      = scheduledFault{fault: faultCounts{crashCount: 1}, isOnLeader: true}
	crashFollower    = scheduledFault{fault: faultCounts{crashCount: 1}}
	rollBackLeader   = scheduledFault{fault: faultCounts{rollbackCount: 1}, isOnLeader: true}
	rollBackFollower = scheduledFault{fault: faultCounts{rollbackCount: 1}}
	fenceLeader      = scheduledFault{fault: faultCounts{fenceCount: 1}, isOnLeader: true}
	fenceFollower    = scheduledFault{fault: faultCounts{fenceCount: 1}}
	isolateFollower  = scheduledFault{fault: faultCounts{fenceCount: 1}, hasSeveralOwners: true}
	stopFollower     = scheduledFault{fault: faultCounts{stopCount: 1}}
	loseLeader       = scheduledFault{fault: faultCounts{lossCount: 1}, isOnLeader: true}
	loseFollower     = scheduledFault{fault: faultCounts{lossCount: 1}}
	returnFollower   = scheduledFault{fault: faultCounts{returnCount: 1}}
)

func newScheduledModel(voterCount int, schedule ...scheduledFault) model {
	m := model{voterCount: voterCount, schedule: schedule}
	for _, scheduled := range schedule {
		m.faults = m.faults.addCounts(scheduled.fault)
	}
	return m
}

func requireNoViolation(t *testing.T, m model) searchResult {
	t.Helper()
	result := m.searchStates()
	t.Logf("state_count=%d", result.stateCount)
	if result.violation != nil {
		t.Fatalf("the rules lose a commit:%s", formatTrace(result.violation))
	}
	return result
}

// requireNecessaryRules checks that each model loses a commit without its rule, and none with it.
func requireNecessaryRules(t *testing.T, models map[rule]model) {
	t.Helper()
	for removedRule, m := range models {
		t.Run(string(removedRule), func(t *testing.T) {
			t.Parallel()
			requireNoViolation(t, m)
			m.removedRule = removedRule
			violation := m.searchStates().violation
			if violation == nil {
				t.Fatalf("the model without rule=%s loses no commit: expected a violation", removedRule)
			}
			t.Logf("without the rule:%s", formatTrace(violation))
		})
	}
}

func requireSafeModels(t *testing.T, models ...model) {
	t.Helper()
	for _, m := range models {
		f := m.faults
		t.Run(fmt.Sprintf("voters=%d,crashes=%d,stops=%d,rollbacks=%d,fences=%d,losses=%d,old_memberships=%t,repeats=%t",
			m.voterCount, f.crashCount, f.stopCount, f.rollbackCount, f.fenceCount, f.lossCount, m.hasOldMemberships, m.keepsComparisons()), func(t *testing.T) {
			t.Parallel()
			if result := requireNoViolation(t, m); !result.canCommit || !result.canElect {
				t.Fatalf("can_commit=%t can_elect=%t after the last restart: expected both", result.canCommit, result.canElect)
			}
		})
	}
}

func TestEachRuleForOneOldDiskIsNecessary(t *testing.T) {
	requireNecessaryRules(t, map[rule]model{
		ruleUnsyncedFence:     {voterCount: 3, faults: faultCounts{crashCount: 1, rollbackCount: 1, fenceCount: 2}, hasHungDisks: true},
		ruleSuspension:        newScheduledModel(3, rollBackFollower),
		ruleVoteFloor:         newScheduledModel(3, rollBackFollower),
		ruleTermAdoption:      newScheduledModel(3, rollBackFollower),
		ruleStopRecordVersion: newScheduledModel(3, rollBackFollower),
		ruleAdoptionSync:      newScheduledModel(3, rollBackFollower, fenceFollower, crashFollower),
		rulePendingPeer:       newScheduledModel(3, rollBackFollower, fenceFollower, crashFollower),
		ruleFencePosition:     newScheduledModel(3, crashLeader, fenceFollower, rollBackFollower),
		ruleFenceEnd:          newScheduledModel(3, fenceLeader, rollBackLeader),
		rulePromise:           newScheduledModel(5, rollBackFollower),
		ruleTermSkip:          newScheduledModel(5, rollBackFollower),
	})
}

func TestEachRuleForTwoRestartsAmongFiveVotersIsNecessary(t *testing.T) {
	testtier.RequireIntegration(t)
	requireNecessaryRules(t, map[rule]model{
		rulePromiseSync:    newScheduledModel(5, rollBackFollower, isolateFollower, crashFollower),
		rulePromiseFence:   newScheduledModel(5, isolateFollower, rollBackFollower, rollBackFollower),
		ruleProvisionalEnd: newScheduledModel(5, rollBackFollower, rollBackFollower),
		ruleSecondRound:    newScheduledModel(5, rollBackFollower, rollBackLeader),
		ruleIndirectWait:   newScheduledModel(5, fenceFollower, rollBackLeader, rollBackFollower),
		ruleIndirectFloor:  newScheduledModel(5, fenceFollower, rollBackLeader, rollBackFollower),
		ruleLastingFloor:   newScheduledModel(5, fenceFollower, rollBackLeader, rollBackFollower),
	})
}

// newOldMembershipModel has five voters, whose old disks may precede that membership.
func newOldMembershipModel(schedule ...scheduledFault) model {
	m := newScheduledModel(5, schedule...)
	m.hasOldMemberships = true
	return m
}

func TestEachRuleForLostVotersIsNecessary(t *testing.T) {
	testtier.RequireIntegration(t)
	requireNecessaryRules(t, map[rule]model{
		ruleLostIsUnknown:     newScheduledModel(5, loseFollower, rollBackFollower),
		ruleSubstitutes:       newScheduledModel(5, fenceFollower, loseLeader, rollBackFollower),
		ruleFloorSubstitutes:  newScheduledModel(5, fenceFollower, rollBackFollower, loseLeader),
		ruleLossRound:         newScheduledModel(5, rollBackFollower, loseLeader),
		ruleCandidateQuery:    newOldMembershipModel(isolateFollower, loseLeader, rollBackFollower),
		ruleReturnedCandidate: newOldMembershipModel(isolateFollower, returnFollower, loseLeader, rollBackFollower),
		ruleNamedVoters:       newOldMembershipModel(isolateFollower, rollBackFollower, loseLeader),
		ruleLossRecord:        newOldMembershipModel(isolateFollower, loseLeader, rollBackFollower, stopFollower),
	})
}

// Two restarted voters pass each other the floor of an uncommitted entry, whose only holder is then lost.
func TestRuleForWithdrawnFloorsIsNecessary(t *testing.T) {
	testtier.RequireIntegration(t)
	m := newScheduledModel(5, crashFollower, crashFollower, loseLeader)
	if trace := m.findStuckState(); trace != nil {
		t.Fatalf("the rules keep a voter from voting for ever:%s", formatTrace(trace))
	}
	m.removedRule = ruleWithdrawnFloor
	trace := m.findStuckState()
	if trace == nil {
		t.Fatalf("the model without rule=%s has no stuck state: expected one", m.removedRule)
	}
	t.Logf("without the rule:%s", formatTrace(trace))
}

func TestEachRuleForOldMembershipsIsNecessary(t *testing.T) {
	testtier.RequireIntegration(t)
	requireNecessaryRules(t, map[rule]model{
		ruleForgottenRound:  newOldMembershipModel(rollBackFollower, rollBackLeader),
		ruleForgottenTerm:   newOldMembershipModel(rollBackFollower, rollBackFollower),
		ruleForgottenGroup:  newOldMembershipModel(fenceFollower, rollBackLeader, rollBackFollower),
		ruleAwaitingPeer:    newOldMembershipModel(fenceFollower, rollBackLeader, rollBackFollower),
		ruleFenceMembership: newOldMembershipModel(fenceFollower, fenceLeader, fenceLeader, fenceLeader, rollBackLeader, rollBackFollower),
		ruleCandidateSize:   newOldMembershipModel(fenceFollower, rollBackLeader, rollBackFollower),
	})
}

func TestRulesLoseNoCommitInSmallModels(t *testing.T) {
	requireSafeModels(t,
		model{voterCount: 3, faults: faultCounts{crashCount: 1, stopCount: 1, rollbackCount: 1, fenceCount: 1}},
		model{voterCount: 4, faults: faultCounts{crashCount: 1, rollbackCount: 1, fenceCount: 1}},
		model{voterCount: 5, faults: faultCounts{rollbackCount: 1, fenceCount: 1}},
		model{voterCount: 6, faults: faultCounts{rollbackCount: 1, fenceCount: 1}},
	)
}

func TestRulesLoseNoCommitInMediumModels(t *testing.T) {
	testtier.RequireIntegration(t)
	requireSafeModels(t,
		model{voterCount: 3, faults: faultCounts{crashCount: 1, stopCount: 1, rollbackCount: 2, fenceCount: 2}},
		model{voterCount: 5, faults: faultCounts{rollbackCount: 2}},
		model{voterCount: 5, faults: faultCounts{rollbackCount: 1, lossCount: 1}, hasOldMemberships: true},
	)
}

func TestRuleForOmittedFloorsIsNecessary(t *testing.T) {
	if !*isExhaustive {
		t.Skip("needs -exhaustive")
	}
	requireNecessaryRules(t, map[rule]model{ruleOmittedFloor: newScheduledModel(5, fenceFollower, rollBackLeader, rollBackFollower, crashLeader)})
}

func TestRuleForVoidResponsesIsNecessary(t *testing.T) {
	if !*isExhaustive {
		t.Skip("needs -exhaustive")
	}
	rollBackHolder := scheduledFault{fault: faultCounts{rollbackCount: 1}, followsCommit: true}
	requireNecessaryRules(t, map[rule]model{ruleVoidResponse: newScheduledModel(5, fenceFollower, rollBackHolder, rollBackFollower, loseFollower)})
}

func TestRulesLoseNoCommitInLargeModels(t *testing.T) {
	if !*isExhaustive {
		t.Skip("needs -exhaustive")
	}
	requireSafeModels(t,
		model{voterCount: 3, faults: faultCounts{crashCount: 2, stopCount: 1, rollbackCount: 2, fenceCount: 2}},
		model{voterCount: 5, faults: faultCounts{crashCount: 1, rollbackCount: 1, fenceCount: 1}},
		model{voterCount: 5, faults: faultCounts{rollbackCount: 2, fenceCount: 1}},
		model{voterCount: 6, faults: faultCounts{rollbackCount: 2}},
		model{voterCount: 5, faults: faultCounts{rollbackCount: 2, fenceCount: 1}, hasOldMemberships: true},
		model{voterCount: 6, faults: faultCounts{rollbackCount: 2}, hasOldMemberships: true},
		model{voterCount: 5, faults: faultCounts{rollbackCount: 1, fenceCount: 1, lossCount: 1}, hasOldMemberships: true},
		model{voterCount: 5, faults: faultCounts{rollbackCount: 2}, repeatsQueries: true},
	)
}
