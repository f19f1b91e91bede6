package recovery

import (
	"fmt"
	"slices"
	"testing"
	"time"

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
