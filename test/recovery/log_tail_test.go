package recovery

import (
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/testutil/testtier"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A deposed leader's log ends with three commits above its commit index. The next term keeps those of "a" and "b". It replaces the
// two-phase commit of "c", whose coordinator then gets a rollback.
func TestTailIsAppliedAndListedUpToTheReplacedEntry(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for name, test := range map[string]struct {
		isMetaRestarted             bool
		expectedValue, expectedKeys string
	}{
		"meta knows the next term": {expectedValue: scenario.Absent, expectedKeys: "[a b]"},
		"meta has forgotten it":    {isMetaRestarted: true, expectedValue: "tail", expectedKeys: "[a b c]"},
	} {
		t.Run(name, func(t *testing.T) {
			scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
				survivor, lost := writeTwoRanges(s)
				moveLeaders(s, survivor, "a")
				firstTS, secondTS := s.GetTimestamp(), s.GetTimestamp()
				failed := s.BeginTransaction("c", "tail", time.Second).LockKeys("c")
				time.Sleep(200 * time.Millisecond)
				appendCommit := func(isReplicated bool, method transport.Method, request, response transport.Message) {
					s.Network.SetFilter(func(from, to string, frame simnet.FrameInfo) simnet.Action {
						return simnet.Action{Drop: frame.Method == transport.FirstRaftMethod && (to == survivor.Name || from == survivor.Name && !isReplicated)}
					})
					_ = s.CallNode(s.WithTimeout(50*time.Millisecond), survivor, method, request, response) // It gets no quorum.
				}
				appendCommit(true, transport.MethodCommitOnePhase, newOnePhaseCommit(firstTS, "a", "tail"), &pb.PrewriteResponse{})
				appendCommit(true, transport.MethodCommitOnePhase, newOnePhaseCommit(secondTS, "b", "tail"), &pb.PrewriteResponse{})
				appendCommit(false, transport.MethodCommit,
					&pb.CommitRequest{StartTs: failed.StartTS, CommitTs: s.GetTimestamp(), Keys: [][]byte{[]byte("c")}}, &pb.CommitResponse{})
				survivor.CutPower(0)
				s.Network.SetFilter(nil)
				s.WaitForLockCount(0)
				_, err := failed.CommitPrimary(0)
				s.RequireCode(err, pb.Code_CODE_ROLLED_BACK)
				s.ExpectValues("tail", "a", "b")
				time.Sleep(replicationDelay)
				lostIDs := destroyDisks(s, lost...)
				if startNodes(s, survivor); test.isMetaRestarted {
					s.RestartNodes(s.ListMetaMembers()...)
				}
				if keys := formatCommittedKeys(s.RecoverRanges(lostIDs...).UnconfirmedTransactions); keys != test.expectedKeys {
					s.T.Fatalf("unconfirmed transactions have the keys %s: expected %s", keys, test.expectedKeys)
				}
				s.ExpectValues("tail", "a", "b")
				s.ExpectValues(test.expectedValue, "c")
				startNodes(s, lost...)
			})
		})
	}
}
