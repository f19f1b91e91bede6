package scenarios

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/transport"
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

func TestAdviceForAMemberWithAnotherWireVersionKeepsItsDisk(t *testing.T) {
	t.Parallel()
	scenario.Run(t, testcluster.Config{}, func(s *scenario.Scenario) {
		s.SetValues("value", "a")
		members := s.ListMetaMembers()
		members[0].Kill()
		listener, err := s.GetHostNetwork(members[0].Name).Listen(members[0].Address)
		s.Require(err)
		defer listener.Close()
		go answerWithWireVersion(listener, transport.WireVersion+1)
		const expected = "meta member 1 runs with an incompatible binary"
		s.WaitForProblem(expected)

		for _, n := range s.ListNodes() {
			n.Kill()
		}
		s.RestartNodes(members[1:]...)
		s.Require(retry.WaitUntil(s.WithTimeout(time.Minute), func() error {
			if health := fmt.Sprint(members[1].CheckHealth()); !strings.Contains(health, expected) || strings.Contains(health, "declare-lost") {
				return fmt.Errorf("health=%q: expected %q, without declare-lost", health, expected)
			}
			return nil
		}))
		s.Require(listener.Close())
		s.RestartNodes(scenario.ExcludeNodes(s.ListNodes(), members[1:]...)...)
	})
}

// answerWithWireVersion sends a hello to each connection until listener closes.
func answerWithWireVersion(listener net.Listener, wireVersion uint16) {
	for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
		hello := make([]byte, transport.HelloSize)
		if _, err := io.ReadFull(connection, hello); err == nil {
			binary.LittleEndian.PutUint16(hello[len(transport.Magic):], wireVersion)
			_, _ = connection.Write(hello) // The caller repeats a failed handshake.
		}
		connection.Close()
	}
}
