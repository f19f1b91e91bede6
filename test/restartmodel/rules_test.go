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
		t.Run(fmt.Sprintf("voters=%d,crashes=%d,stops=%d,rollbacks=%d,fences=%d,old_memberships=%t",
			m.voterCount, f.crashCount, f.stopCount, f.rollbackCount, f.fenceCount, m.hasOldMemberships), func(t *testing.T) {
			t.Parallel()
			if result := requireNoViolation(t, m); !result.canCommit || !result.canElect {
				t.Fatalf("can_commit=%t can_elect=%t after the last restart: expected both", result.canCommit, result.canElect)
			}
		})
	}
}

func TestEachRuleForOneOldDiskIsNecessary(t *testing.T) {
	requireNecessaryRules(t, map[rule]model{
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

func TestEachRuleForOldMembershipsIsNecessary(t *testing.T) {
	testtier.RequireIntegration(t)
	newModel := func(schedule ...scheduledFault) model {
		m := newScheduledModel(5, schedule...)
		m.hasOldMemberships = true
		return m
	}
	requireNecessaryRules(t, map[rule]model{
		ruleForgottenRound:  newModel(rollBackFollower, rollBackLeader),
		ruleForgottenTerm:   newModel(rollBackFollower, rollBackFollower),
		ruleForgottenGroup:  newModel(fenceFollower, rollBackLeader, rollBackFollower),
		ruleAwaitingPeer:    newModel(fenceFollower, rollBackLeader, rollBackFollower),
		ruleFenceMembership: newModel(fenceFollower, fenceLeader, fenceLeader, fenceLeader, rollBackLeader, rollBackFollower),
		ruleCandidateSize:   newModel(fenceFollower, rollBackLeader, rollBackFollower),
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
	)
}

func TestRuleForOmittedFloorsIsNecessary(t *testing.T) {
	if !*isExhaustive {
		t.Skip("needs -exhaustive")
	}
	requireNecessaryRules(t, map[rule]model{ruleOmittedFloor: newScheduledModel(5, fenceFollower, rollBackLeader, rollBackFollower, crashLeader)})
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
	)
}
