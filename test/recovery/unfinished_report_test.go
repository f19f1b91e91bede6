package recovery

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/recovery"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func formatCommittedKeys(transactions []recovery.Transaction) string {
	var keys []recovery.Key
	for _, transaction := range transactions {
		keys = append(keys, transaction.CommittedKeys...)
	}
	return fmt.Sprint(keys)
}

// The survivor's log ends with an unconfirmed commit of "a". The application commits between the rebuild and the search.
func TestReportOmitsTransactionsThatStartedAfterTheRebuild(t *testing.T) {
	for _, continuation := range []string{"same plan", "new plan", "new plan with a further span"} {
		t.Run(continuation, func(t *testing.T) {
			runWithSpareStores(t, 5, func(s *scenario.Scenario, voters, spares []*testcluster.Node) {
				splitOffLiveRange(s, voters, spares)
				moveLeaders(s, voters[0], "a")
				time.Sleep(replicationDelay)
				lostIDs := destroyDisks(s, voters[1:]...)
				_ = s.CallNode(s.WithTimeout(150*time.Millisecond), voters[0], transport.MethodCommitOnePhase,
					newOnePhaseCommit(s.GetTimestamp(), "a", "tail"), &pb.PrewriteResponse{})
				ranges, lost := s.OpenRangeRecovery(), voters[1:]
				plan, err := ranges.CreatePlan(s.Context, lostIDs)
				s.Require(err)
				interruptPlan(s, ranges, plan, "Searching")
				s.SetValues("after the rebuild", "b", "y")
				time.Sleep(replicationDelay)
				for _, value := range []string{"raises last_commit_ts", "syncs the commit index"} {
					s.SetValues(value, "z")
					time.Sleep(replicationDelay)
				}
				if continuation == "new plan with a further span" {
					lostIDs, lost = destroyDisks(s, spares...), slices.Concat(lost, spares)
				}
				if continuation != "same plan" {
					plan, err = ranges.CreatePlan(s.Context, lostIDs)
					s.Require(err)
				}
				report, err := ranges.ApplyPlan(s.Context, plan, s.LogStep)
				s.Require(err)
				isExpected := func(transaction recovery.Transaction) bool { return transaction.CommittedKeys[0].String() == "z" }
				for name, list := range map[string][]recovery.Transaction{
					"unconfirmed": report.UnconfirmedTransactions, "unverified": report.UnverifiedTransactions,
				} {
					if len(plan.Ranges) > 0 && plan.Unfinished != nil { // The last commit of "z" may be in the window of the further span.
						list = slices.DeleteFunc(list, isExpected)
					}
					if keys := formatCommittedKeys(list); keys != "[a]" {
						s.T.Fatalf("%s transactions have the keys %s: expected [a]", name, keys)
					}
				}
				s.ExpectValues("tail", "a")
				s.Network.SetFilter(nil)
				startNodes(s, lost...)
			})
		})
	}
}

// loseCommitOfLiveKey interrupts a recovery that has rebuilt the range of "a" without a commit record. The range of "z" then rolls back
// its key of that transaction, and replicates later commits. It returns the lost commit's timestamp.
func loseCommitOfLiveKey(s *scenario.Scenario, voters, spares []*testcluster.Node) kv.Timestamp {
	splitOffLiveRange(s, voters, spares)
	dropRaftMessages(s, func(from, to string) bool { return from == voters[2].Name && to == voters[0].Name })
	commitTS := s.BeginTransaction("a", "lost", time.Second).LockKeys("a", "z").RequireCommit()
	ranges := s.OpenRangeRecovery()
	plan, err := ranges.CreatePlan(s.Context, destroyDisks(s, voters[1:]...))
	s.Require(err)
	interruptPlan(s, ranges, plan, "Searching")
	s.WaitForLockCount(0)
	for range 3 {
		s.SetValues("after the rollback", "y")
		time.Sleep(replicationDelay)
	}
	s.ExpectValues("before", "z")
	return commitTS
}

func requireKeyInDoubt(s *scenario.Scenario, report *recovery.Report, key string, commitTS kv.Timestamp) {
	s.T.Helper()
	if !slices.ContainsFunc(report.Ranges, func(span recovery.PlannedRange) bool {
		return kv.ContainsKey(&pb.RangeDescriptor{StartKey: span.StartKey, EndKey: span.EndKey}, []byte(key)) && span.CompleteTS < commitTS
	}) {
		s.T.Fatalf("ranges=%+v: expected key=%q to be in doubt before commit_ts=%d", report.Ranges, key, commitTS)
	}
}

func TestSecondPlanReportsARollbackOfTheFirstInItsOwnSpan(t *testing.T) {
	runWithSpareStores(t, 5, func(s *scenario.Scenario, voters, spares []*testcluster.Node) {
		commitTS := loseCommitOfLiveKey(s, voters, spares)
		requireKeyInDoubt(s, s.RecoverRanges(destroyDisks(s, spares...)...), "z", commitTS)
		s.Network.SetFilter(nil)
		startNodes(s, slices.Concat(voters[1:], spares)...)
	})
}

// The only replica of the rebuilt range is lost, and with it the rollback record of the primary.
func TestSecondPlanReportsALiveKeyWithoutTheRollbackOfItsPrimary(t *testing.T) {
	runWithSpareStores(t, 5, func(s *scenario.Scenario, voters, spares []*testcluster.Node) {
		commitTS := loseCommitOfLiveKey(s, voters, spares)
		requireKeyInDoubt(s, s.RecoverRanges(destroyDisks(s, voters[0])...), "z", commitTS)
		s.SetValues("in the empty range", "a")
		s.Network.SetFilter(nil)
		startNodes(s, voters...)
	})
}
