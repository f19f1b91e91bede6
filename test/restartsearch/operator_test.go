package restartsearch

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	commandTimeout = 5 * time.Second
	// targetKey is in the range whose replicas the schedules change. A split at "m" gives it a new group, and one at "x" does not.
	targetKey = "t"
)

func (r *run) findNode(host string) *testcluster.Node { return r.FindNode(host + ":7400") }

// listHosts returns the meta members or the stores, without those that have exited after their removal.
func (r *run) listHosts(isMeta bool) (hosts []string) {
	for _, n := range r.ListNodes() {
		if (n.Role == testcluster.RoleMeta) == isMeta && !kv.HasCode(n.GetExitError(), pb.Code_CODE_NODE_REMOVED) {
			hosts = append(hosts, n.Name)
		}
	}
	return hosts
}

func (r *run) selectRunning(hosts []string) []string {
	return slices.DeleteFunc(slices.Clone(hosts), func(host string) bool { return !r.findNode(host).IsRunning() })
}

// findGroup returns the group of key, or meta in a run that is aimed at it. It also updates the monitor from the directory.
func (r *run) findGroup(key string) groupKey {
	if r.isMeta {
		return metaGroup
	}
	ctx, cancel := context.WithTimeout(r.ctx, commandTimeout)
	defer cancel()
	route, err := r.LocateKey(ctx, []byte(key))
	if err != nil {
		return groupKey{}
	}
	r.monitor.recordRoute(route)
	return groupKey{id: route.Range.RangeId}
}

func (r *run) listVoters(key groupKey) []string {
	return r.monitor.listHosts(r.monitor.getState(key).proposed.GetVoters()...)
}

func (r *run) startNodes(hosts ...string) {
	r.checkExits()
	if hosts = excludeHosts(intersectHosts(hosts, slices.Concat(r.listHosts(true), r.listHosts(false))), r.selectRunning(hosts)...); len(hosts) > 0 {
		r.logStep("start %v", hosts)
	}
	for _, host := range hosts {
		_ = r.findNode(host).Start() // checkExits reports the error.
	}
}

func (r *run) crashNodes(hosts ...string) {
	isPowerLoss := r.drawBool(0.5)
	r.logStep("crash %v, is_power_loss=%t", hosts, isPowerLoss)
	for _, host := range hosts {
		if isPowerLoss {
			r.findNode(host).CutPower(0)
		} else {
			r.findNode(host).Kill()
		}
	}
}

func (r *run) stopNode(host string) {
	r.logStep("stop %s gracefully", host)
	_ = r.findNode(host).Stop() // checkExits reports the error.
}

// runNodeCommand is runCommand for a command that names the current id of host. It repeats a failed command.
func (r *run) runNodeCommand(description, host string, command func(context.Context, kv.NodeID) error) (isDone bool) {
	return host != "" && r.runCommand(description+" "+host, commandTimeout, func(ctx context.Context) error {
		nodeID, err := r.GetNodeID(ctx, r.findNode(host))
		if err != nil {
			return err
		}
		return command(ctx, nodeID)
	})
}

func (r *run) removeNode(host string) (isDone bool) {
	return r.runNodeCommand("node remove", host, r.RemoveNode)
}

// declareLost repeats the command, because meta rejects it while the node counts as running.
func (r *run) declareLost(host string, nodeID kv.NodeID) {
	declare := r.session.DeclareNodeLost
	if r.isMeta {
		declare = r.session.DeclareMemberLost
	}
	r.runCommand("node declare-lost "+host, commandTimeout, func(ctx context.Context) error {
		return retry.WaitUntil(ctx, func() error { return declare(ctx, nodeID) })
	})
}

func (r *run) moveReplica(key, from, to string) {
	if from == "" || to == "" {
		return
	}
	r.runNodeCommand(fmt.Sprintf("move the replica of key=%s from %s to", key, from), to, func(ctx context.Context, toID kv.NodeID) error {
		fromID, err := r.GetNodeID(ctx, r.findNode(from))
		if err != nil {
			return err
		}
		return r.MoveReplica(ctx, []byte(key), fromID, toID)
	})
}

func (r *run) transferLeader(key, host string) {
	r.runNodeCommand(fmt.Sprintf("transfer the leadership of key=%s to", key), host, func(ctx context.Context, nodeID kv.NodeID) error {
		return r.TransferLeader(ctx, []byte(key), nodeID)
	})
}

func (r *run) splitRange(key string) {
	r.runCommand("split at "+key, commandTimeout, func(ctx context.Context) error { return r.SplitRange(ctx, []byte(key)) })
}

// setReplicaCount changes the setting, and does not wait for the ranges.
func (r *run) setReplicaCount(replicaCount int) {
	r.runCommand(fmt.Sprint("set replicas=", replicaCount), commandTimeout, func(ctx context.Context) error {
		_, err := r.session.ChangeSetting(ctx, &pb.ClusterSettings{ReplicaCount: uint32(replicaCount)})
		return err
	})
}

// addMember starts a new meta member.
func (r *run) addMember() (host string) {
	n, _ := r.AddNode(testcluster.RoleMeta) // checkExits reports the error.
	r.logStep("add %s", n.Name)
	return n.Name
}

// waitForVoters waits until isExpected accepts the committed voters of key, or commandTimeout has passed.
func (r *run) waitForVoters(key groupKey, isExpected func(voters []string) bool) (isDone bool) {
	for deadline := time.Now().Add(commandTimeout); time.Now().Before(deadline) && retry.Sleep(r.ctx, 20*time.Millisecond) == nil; {
		if committed := r.monitor.getState(key).committed; len(committed.GetOutgoingVoters()) == 0 && isExpected(r.monitor.listHosts(committed.GetVoters()...)) {
			return true
		}
	}
	return false
}

// replaceMember adds a meta member, and removes host once the new one is a member.
func (r *run) replaceMember(host string) {
	added := r.addMember()
	isAdded := func([]string) bool {
		return slices.Contains(r.monitor.listHosts(kv.ListReplicas(r.monitor.getState(metaGroup).committed)...), added)
	}
	if r.waitForVoters(metaGroup, isAdded) && retry.Sleep(r.ctx, 500*time.Millisecond) == nil && r.removeNode(host) {
		r.waitForVoters(metaGroup, func(voters []string) bool { return !slices.Contains(voters, host) })
	}
}
