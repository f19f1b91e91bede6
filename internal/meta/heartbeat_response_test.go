package meta

import (
	"testing"
	"time"
)

func TestFormerIDIsNotReleasedWhileARangeIsUnavailable(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		stores := c.startServing(nil, "a", "b", "c")
		stores[0].stopStore()
		successor := c.addStore(stores[0].host, "a", stores[0].nodeID)
		isReleased := func() bool {
			response, _ := successor.getResult()
			return len(response.GetReleasedNodeIds()) > 0
		}
		c.waitUntil("the former id is released", 20*time.Second, isReleased)
		stores[1].stopStore()
		stores[2].stopStore()
		c.waitUntil("the release is withheld", 20*time.Second, func() bool { return !isReleased() })
	})
}

func TestHeartbeatResponseListsANewMetaMember(t *testing.T) {
	runCluster(t, 1, func(c *testCluster) {
		store := c.startServing(nil, "a", "b", "c")[0]
		c.addMember(c.members[0].address)
		c.waitUntil("a response lists 2 members", 20*time.Second, func() bool {
			response, _ := store.getResult()
			return len(response.GetCluster().GetMembers()) == 2
		})
	})
}
