package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/perkv/perkv/internal/kv"
)

const (
	scriptUpdateInterval = 250 * time.Millisecond
	// A scripted node shares ranges with the scriptPeerDistance nodes on each side of it.
	scriptPeerDistance = 6
)

// scriptedNode is a node with the faults that a script has given it.
type scriptedNode struct {
	Node
	zone   string
	isDown bool
	delay  time.Duration // Added to each of its round trips.
	jitter time.Duration // Added to the jitter of each of its links.
	// falseRoundTrips and falseFloor replace what the node reports.
	falseRoundTrips map[kv.NodeID]time.Duration
	falseFloor      time.Duration
}

// scriptedCluster feeds a Tracker with the measurements that its nodes would report.
type scriptedCluster struct {
	nodes          []*scriptedNode
	zoneRoundTrips map[zonePair]time.Duration
	floors         map[[2]kv.NodeID]time.Duration
	// The nodes 1 to 3 hold a hot range, which adds hotRangeDelay to the round trips of its leader.
	hotRangeDelay  time.Duration
	hotRangeLeader kv.NodeID

	tracker  Tracker
	elapsed  time.Duration
	verdicts map[kv.NodeID]Verdict
}

func (c *scriptedCluster) measureNodes() (measurements Measurements) {
	getDelay := func(node *scriptedNode) time.Duration {
		if node.ID == c.hotRangeLeader {
			return node.delay + c.hotRangeDelay
		}
		return node.delay
	}
	for index, observer := range c.nodes {
		if observer.isDown {
			continue
		}
		measurements.Nodes = append(measurements.Nodes, observer.Node)
		for subjectIndex := max(index-scriptPeerDistance, 0); subjectIndex < min(index+scriptPeerDistance+1, len(c.nodes)); subjectIndex++ {
			subject := c.nodes[subjectIndex]
			if subject == observer || subject.isDown {
				continue
			}
			link := Link{Observer: Endpoint{observer.ID, observer.zone}, Subject: Endpoint{subject.ID, subject.zone}}
			link.RoundTrip = cmp.Or(c.zoneRoundTrips[getZonePair(link)], time.Millisecond) + getDelay(observer) + getDelay(subject)
			link.Jitter = observer.jitter + subject.jitter
			key := [2]kv.NodeID{observer.ID, subject.ID}
			c.floors[key] = min(cmp.Or(c.floors[key], link.RoundTrip), link.RoundTrip)
			link.RoundTrip, link.Floor = cmp.Or(observer.falseRoundTrips[subject.ID], link.RoundTrip), cmp.Or(observer.falseFloor, c.floors[key])
			measurements.Links = append(measurements.Links, link)
		}
	}
	return measurements
}

func formatVerdict(verdict Verdict) string {
	switch {
	case verdict.IsPersistent:
		return "slow without leaders"
	case verdict.State == StateSlow:
		return fmt.Sprintf("slow cause=%s", verdict.Cause)
	case verdict.State == StateRecovering && !verdict.IsAvoided():
		return "leaders return"
	}
	return verdict.State.String()
}

// runUpdates advances the time by duration, and returns a line for each change of a verdict.
func (c *scriptedCluster) runUpdates(duration time.Duration, printsMovesOnly bool) string {
	var output strings.Builder
	for endTime := c.elapsed + duration; c.elapsed < endTime; {
		c.elapsed += scriptUpdateInterval
		verdicts := c.tracker.UpdateVerdicts(c.measureNodes(), time.Unix(1e9, 0).Add(c.elapsed))
		for _, node := range c.nodes {
			if text := formatVerdict(verdicts[node.ID]); text != formatVerdict(c.verdicts[node.ID]) && !printsMovesOnly {
				fmt.Fprintf(&output, "%s: node %d: %s\n", c.elapsed, node.ID, text)
			}
		}
		if c.verdicts = verdicts; verdicts[c.hotRangeLeader].IsAvoided() {
			if index := slices.IndexFunc(c.nodes[:3], func(node *scriptedNode) bool { return !verdicts[node.ID].IsAvoided() }); index >= 0 {
				c.hotRangeLeader = c.nodes[index].ID
				fmt.Fprintf(&output, "%s: the hot range moves to node %d\n", c.elapsed, c.hotRangeLeader)
			}
		}
	}
	return cmp.Or(output.String(), "no change")
}

func (c *scriptedCluster) runCommand(t *testing.T, data *datadriven.TestData) string {
	var nodeIDs []int
	data.MaybeScanArgs(t, "ids", &nodeIDs)
	switch data.Cmd {
	case "create-cluster": // The nodes are assigned to the zones in turn.
		*c = scriptedCluster{zoneRoundTrips: map[zonePair]time.Duration{}, floors: map[[2]kv.NodeID]time.Duration{}}
		nodeCount, zones := 0, []string{""}
		data.ScanArgs(t, "node-count", &nodeCount)
		data.MaybeScanArgs(t, "zones", &zones)
		for index := range nodeCount {
			c.nodes = append(c.nodes, &scriptedNode{zone: zones[index%len(zones)], Node: Node{
				ID: kv.NodeID(index + 1), SchedulingLatency: time.Millisecond, SyncLatency: time.Millisecond, CPUUsage: 1, CPUCount: 4,
			}})
		}
	case "set-zone-round-trip":
		var zones []string
		var roundTrip time.Duration
		data.ScanArgs(t, "zones", &zones)
		data.ScanArgs(t, "round-trip", &roundTrip)
		c.zoneRoundTrips[zonePair(zones)] = roundTrip
	case "set-nodes":
		for _, nodeID := range nodeIDs {
			node := c.nodes[nodeID-1]
			data.MaybeScanArgs(t, "delay", &node.delay)
			data.MaybeScanArgs(t, "jitter", &node.jitter)
			data.MaybeScanArgs(t, "scheduling", &node.SchedulingLatency)
			data.MaybeScanArgs(t, "sync", &node.SyncLatency)
			data.MaybeScanArgs(t, "cpu-usage", &node.CPUUsage)
			data.MaybeScanArgs(t, "is-down", &node.isDown)
			data.MaybeScanArgs(t, "was-avoided", &node.WasAvoided)
			data.MaybeScanArgs(t, "false-floor", &node.falseFloor)
		}
	case "falsify-round-trips":
		var observerID int
		var roundTrip time.Duration
		data.ScanArgs(t, "observer", &observerID)
		data.ScanArgs(t, "round-trip", &roundTrip)
		c.nodes[observerID-1].falseRoundTrips = map[kv.NodeID]time.Duration{}
		for _, nodeID := range nodeIDs {
			c.nodes[observerID-1].falseRoundTrips[kv.NodeID(nodeID)] = roundTrip
		}
	case "add-hot-range":
		data.ScanArgs(t, "delay", &c.hotRangeDelay)
		c.hotRangeLeader = 1
	case "run":
		var duration time.Duration
		data.ScanArgs(t, "duration", &duration)
		return c.runUpdates(duration, data.HasArg("moves-only"))
	default:
		t.Fatalf("unknown command %q", data.Cmd)
	}
	return ""
}

// TestTrackerScripts runs the scripts in testdata. The flag -rewrite regenerates their expected output.
func TestTrackerScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, new(scriptedCluster).runCommand)
	})
}
