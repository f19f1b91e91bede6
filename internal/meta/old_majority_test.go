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
