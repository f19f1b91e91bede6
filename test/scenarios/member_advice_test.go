package scenarios

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
)

// A member that returns on the directory of its replaced id gets no answer to its position queries while its peers wait.
func TestWaitingMembersAdviseToDeclareOnlyAnAbsentMemberLost(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		member, store := s.ListMetaMembers()[0], s.ListStores()[0]
		member.Kill()
		restoreRealDisk := copyDisks(member)
		member.WipeDisk()
		s.Require(member.Start())
		time.Sleep(6 * time.Second)
		s.Require(s.WaitUntilHealthy(s.Context))
		time.Sleep(2 * time.Second)
		command := fmt.Sprintf("`perkv node declare-lost %d`", s.FindNodeID(member))
		for _, n := range s.ListNodes() {
			n.Kill()
		}
		restoreRealDisk()
		s.RestartNodes(scenario.ExcludeNodes(s.ListNodes(), store)...)
		time.Sleep(5 * time.Second)
		for _, n := range s.ListMetaMembers() {
			if err := n.CheckHealth(); !strings.Contains(fmt.Sprint(err), command) {
				t.Errorf("%s has error=%v: expected the command %s", n.Name, err, command)
			}
		}
		s.Require(store.Start())
	})
}
