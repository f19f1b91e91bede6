package faults

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/history"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/nodehttp"
	"github.com/perkv/perkv/internal/retry"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

var (
	hasOldMetaMajority = flag.Bool("old-meta-majority", false, "also put all meta members on old disks, until the operator restores the newest")
	raisedReplicaCount = flag.Int("raised-replica-count", 0, "replica count that every other round sets under faults (default: no change)")
)

const operatorInterval = time.Second

var (
	// declareLostPattern matches the id in the health error of a meta member that waits for another.
	declareLostPattern = regexp.MustCompile("declare-lost (\\d+)`")
	// lostPeerPattern matches the id of the lost node in the summary of a peer_lost incident.
	lostPeerPattern = regexp.MustCompile(`the lost (?:store|member) (\d+),`)
)

// listFaultKinds returns the kinds that the flags select.
func listFaultKinds() []faultKind {
	kinds := slices.Clone(faultKinds)
	if *hasOldMetaMajority {
		kinds = append(kinds, faultKind{"old disks on all members", (*injector).restoreAllMetaImages})
	}
	return kinds
}

// findNodeID returns the id that pattern captures in text, or 0.
func findNodeID(pattern *regexp.Regexp, text string) kv.NodeID {
	match := pattern.FindStringSubmatch(text)
	if match == nil {
		return 0
	}
	nodeID, _ := strconv.ParseUint(match[1], 10, 32) // The patterns admit only digits.
	return kv.NodeID(nodeID)
}

// declareWipedMembersLost runs the command that a member's health error names, if the disk of that id was emptied.
func (i *injector) declareWipedMembersLost(ctx context.Context) {
	for retry.Sleep(ctx, operatorInterval) == nil {
		for _, n := range i.listMetaMembers() {
			running := n.process.Load()
			if running == nil {
				continue
			}
			callContext, cancel := context.WithTimeout(ctx, adminTimeout)
			health, _ := nodehttp.NewClient(nil).FetchHealth(callContext, running.httpAddress) // The next iteration repeats a failed call.
			nodeID := findNodeID(declareLostPattern, health.Reason)
			if isWiped, _ := i.disks.lostNodeIDs.Load(nodeID); isWiped == true {
				i.t.Logf("declare the member %d lost: error=%v", nodeID, i.session.DeclareMemberLost(callContext, nodeID))
			}
			cancel()
		}
	}
}

// checkIncidents fails on an incident, acknowledged or not, that the faults cannot justify. Within the fault model no acknowledged entry is lost, but a
// node cannot prove that if it continues without a peer whose disk was old or empty.
func (i *injector) checkIncidents(status *admin.Status) {
	recoveryCounts := maps.Clone(i.recoveryCounts)
	for _, incident := range status.Incidents {
		if recoveryCounts[incident.Kind] > 0 {
			recoveryCounts[incident.Kind]--
			continue
		}
		_, isLost := i.disks.lostNodeIDs.Load(findNodeID(lostPeerPattern, incident.Summary))
		if incident.Kind != "peer_lost" || !isLost {
			i.t.Errorf("incident=%+v: expected only one for each recovery, and the kind peer_lost, for a node whose disk was old or empty", incident)
		}
	}
}

// restoreAllMetaImages restarts every meta member on an image that lacks an acknowledged hold, and in half of the cases restarts
// the stores too. Meta must then issue no timestamp, so the time until the newest disks return is recorded as an outage.
func (i *injector) restoreAllMetaImages(*node) func() {
	if i.disks.roundCounts[roleMeta] > 0 { // The images could then have other members than the newest disks.
		return nil
	}
	members := i.listMetaMembers()
	i.createImages(members)()
	i.waitUntil("meta has acknowledged a hold", func(ctx context.Context) error {
		snapshot, err := i.database.OpenSnapshot(ctx)
		if err != nil {
			return err
		}
		defer snapshot.Close()
		return i.database.CreateHold(ctx, "after-the-images", snapshot.GetTimestamp(), time.Second)
	})
	killed := [][]*node{members, i.nodes}[i.random.IntN(2)]
	killProcesses(killed)
	endOutage := i.recordOutage(history.KindOracleOutage)
	for _, n := range members {
		requireNoError(i.t, "keep the newest data directory", os.Rename(n.getDataDirectory(), n.getDataDirectory()+".newest"))
		requireNoError(i.t, "restore the data directory", os.Rename(n.getImageDirectory(), n.getDataDirectory()))
		i.disks.oldCounts[n.role]++
	}
	startProcesses(killed)
	if timestamp, err := i.fetchTimestampOnNewConnection(); err == nil {
		i.t.Errorf("meta issued timestamp=%d on old disks that lack an acknowledged hold", timestamp)
	}
	return func() {
		killProcesses(members)
		endOutage()
		for _, n := range members {
			requireNoError(i.t, "remove the old data directory", os.RemoveAll(n.getDataDirectory()))
			requireNoError(i.t, "restore the newest data directory", os.Rename(n.getDataDirectory()+".newest", n.getDataDirectory()))
		}
		startProcesses(members)
	}
}

// fetchTimestampOnNewConnection uses a connection that knows no earlier timestamp, and so cannot reject a repeated one.
func (i *injector) fetchTimestampOnNewConnection() (timestamp kv.Timestamp, err error) {
	ctx, cancel := context.WithTimeout(i.t.Context(), maxFaultDuration)
	defer cancel()
	err = retry.WaitUntil(ctx, func() error {
		session, err := admin.OpenSession(ctx, i.endpoints, nil)
		if err != nil {
			return err
		}
		defer session.Close()
		timestamp, err = session.Meta.GetTimestamp(ctx)
		return err
	})
	return timestamp, err
}

// startReplicaCountChange sets -raised-replica-count in an even round, and the initial count in an odd one. The attempts begin after
// a quarter of roundDuration.
func (i *injector) startReplicaCountChange(ctx context.Context, roundIndex int, roundDuration time.Duration) (awaitChange func()) {
	if *raisedReplicaCount == 0 {
		return func() {}
	}
	change := &pb.ClusterSettings{ReplicaCount: []uint32{uint32(*raisedReplicaCount), i.config.settings.ReplicaCount}[roundIndex%2]}
	return i.startOperation(ctx, "replica count change", roundDuration/4, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, adminTimeout)
		defer cancel()
		_, err := i.session.ChangeSetting(ctx, change)
		return err
	})
}

// startSettingChange changes the range size or the GC retention. awaitChange requires that the value has outlasted the later faults.
func (i *injector) startSettingChange(ctx context.Context) (awaitChange func()) {
	name, value := "gc-retention", fmt.Sprint(4+i.random.IntN(5), "s")
	if i.random.IntN(2) == 0 {
		name, value = "range-size", fmt.Sprint(1+i.random.IntN(3), "MiB")
	}
	awaitOperation := i.startOperation(ctx, "setting change", i.drawDuration(maxFaultDuration), func(ctx context.Context) error {
		_, err := i.runCommand(ctx, "settings", "set", name, value)
		return err
	})
	return func() {
		awaitOperation()
		var output []byte
		i.waitUntil("the setting is read", func(ctx context.Context) (err error) {
			output, err = i.runCommand(ctx, "settings", "get", name)
			return err
		})
		if actual := strings.TrimSpace(string(output)); actual != value {
			i.t.Errorf("%s is %q: expected %q", name, actual, value)
		}
	}
}

// startOperation repeats attempt, from delay on, until it succeeds. If faults make it fail until ctx ends, awaitOperation continues.
func (i *injector) startOperation(ctx context.Context, name string, delay time.Duration, attempt func(context.Context) error) (awaitOperation func()) {
	result := make(chan error, 1)
	i.tasks.Go(func() {
		_ = retry.Sleep(ctx, delay) // WaitUntil reports the end of ctx.
		result <- retry.WaitUntil(ctx, func() error { return attempt(ctx) })
	})
	return func() {
		if <-result == nil {
			i.faultCounts[name]++
		} else {
			i.waitUntil("the "+name+" has succeeded", attempt)
		}
	}
}
