package multiraft

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/testutil/simnet"
)

// forgetSkippedTerm lets nodes 2 and 3 elect a leader beside the lost node 1, and returns its term. It then restarts node 1, and node 2
// on a disk without that term, beside the absent node 3.
func (c *testCluster) forgetSkippedTerm() (term uint64) {
	c.setRole(true)
	c.bootstrapGroup(1, c.listNodeIDs()...)
	image := c.copyDisk(2)
	c.nodes[1].crash(simnet.CrashSilently)
	c.nodes[2].crash(simnet.CrashSilently)
	c.lostNodeID.Store(1)
	c.startNodes(2)
	term = c.waitForLeader(1, 10*time.Second).group.GetTerm()
	c.nodes[3].crash(simnet.CrashSilently)
	c.rollBackNode(2, image)
	c.oracle.clearClaims() // Meta acknowledges no entry of term, since no witness has saved it.
	c.lostNodeID.Store(0)
	c.startNodes(1, 2)
	return term
}

func TestWitnessedSkipExceedsAForgottenSkipBesideALostVoter(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		forgottenTerm := c.forgetSkippedTerm()
		group := c.findMachine(1, 2).group
		checkNoError(t, group.SyncTermSkip(t.Context()))
		if term := group.GetTerm(); term < forgottenTerm+skippedTermCount {
			t.Errorf("term=%d: expected at least %d more than forgotten_term=%d", term, skippedTermCount, forgottenTerm)
		}
	})
}

// Two skips are equal by chance in 1 of 2^19 runs, so only two equal pairs fail the test.
func TestSkipsBesideLostVotersLeadToDifferentTerms(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.setRole(true)
		c.bootstrapGroup(1, c.listNodeIDs()...)
		image := c.copyDisk(2)
		c.nodes[1].crash(simnet.CrashSilently)
		c.lostNodeID.Store(1)
		c.filterMessages(func(*message) simnet.Action { return simnet.Action{Drop: true} })
		skippedTerms := map[uint64]bool{}
		for range 3 {
			c.rollBackNode(2, diskImage{image.disk.CrashClone(vfs.CrashCloneCfg{}), image.flushed})
			c.startNodes(2)
			group := c.findMachine(1, 2).group
			c.waitUntil(5*time.Second, "skipped terms on node_id=2", func() bool { return group.GetTerm() > skippedTermCount })
			skippedTerms[group.GetTerm()] = true
		}
		if len(skippedTerms) == 1 {
			t.Errorf("skipped_terms=%v: expected different terms after each rollback", skippedTerms)
		}
	})
}
