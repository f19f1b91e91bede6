package meta

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/knownbug"
)

func TestMetaRecoversFromOldDisksOfAMajority(t *testing.T) {
	var violation error
	runCluster(t, 3, func(c *testCluster) {
		c.startServing(nil, "a", "b", "c")
		leader, followers := c.findMembers()
		oldDisks := []*vfs.MemFS{followers[0].copyDisk(), followers[1].copyDisk()}
		time.Sleep(2 * time.Second)
		for index, follower := range followers {
			follower.crashProcess()
			follower.disk = oldDisks[index]
		}
		for _, follower := range followers {
			follower.startProcess()
		}
		time.Sleep(30 * time.Second)
		violation = leader.server.CheckHealth()
	})
	knownbug.ExpectFailure(t, "two of three meta members on old disks retire their ids, and meta stays down", violation)
}

func TestOldDiskThatListsNoStoreDoesNotVote(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		c.initializeCluster(nil)
		time.Sleep(time.Second)
		leader, followers := c.findMembers()
		followers[1].crashProcess()
		oldDisk := followers[0].copyDisk()
		time.Sleep(2 * time.Second)
		leader.crashProcess()
		followers[0].crashProcess()
		followers[0].disk = oldDisk
		for _, follower := range followers {
			follower.startProcess()
		}
		time.Sleep(30 * time.Second)
		if followers[1].server.CheckHealth() == nil {
			t.Error("the followers elected a leader: expected none without the holder of the lost entries")
		}
	})
}
