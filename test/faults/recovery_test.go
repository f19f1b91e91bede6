package faults

import (
	"context"
	"flag"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/test/audit"
)

var hasRecoveries = flag.Bool("audit-recoveries", false,
	"run perkv recover for each role before the audit's last round, and a promotion that fences the cluster after it")

const (
	// recoveryLoadTime exceeds the 1 s by which complete_ts precedes the last commit of a range.
	recoveryLoadTime = 3 * time.Second
	// idleMarkDelay exceeds the 150 s within which every range has a commit or an idle mark.
	idleMarkDelay = 160 * time.Second
)

func (i *injector) drawNodes(role string, count int) []*node {
	nodes := slices.Clone(i.listNodes(role))
	i.random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	return nodes[:count]
}

func (i *injector) destroyNodes(nodes []*node) {
	killProcesses(nodes)
	for _, n := range nodes {
		i.removeDataDirectory(n)
	}
}

func (i *injector) setGCRetention(retention time.Duration) {
	i.waitUntil("the GC retention is set", func(ctx context.Context) error {
		_, err := i.runCommand(ctx, "settings", "set", "gc-retention", retention.String())
		return err
	})
}

// auditRangeRecovery destroys as many stores as a range needs for its majority. The others lag, so that acknowledged commits are lost.
func (i *injector) auditRangeRecovery(run *audit.Audit) {
	// With the audit's short retention, the safe point passes an idle range, and the report would put every key in doubt.
	previousRetention := time.Duration(i.waitUntilHealthy().Settings.GCRetentionMS) * time.Millisecond
	i.setGCRetention(time.Hour)
	time.Sleep(idleMarkDelay)
	status := i.waitUntilHealthy()
	lost := i.drawNodes(roleStore, int(status.Settings.ReplicaCount)/2+1)
	var lostIDs []string
	for _, n := range lost {
		store, err := admin.FindNode(status.Stores, n.address)
		requireNoError(i.t, "find the id of "+n.name, err)
		lostIDs = append(lostIDs, fmt.Sprint(store.NodeID))
	}
	requireNoError(i.t, "check the recovery of ranges", run.RunRecovery(func() {
		time.Sleep(recoveryLoadTime)
		i.separateNodes(lost, i.listStores())
		time.Sleep(maxLinkDelay + i.drawDuration(maxFaultInterval))
		i.destroyNodes(lost)
		i.network.resetWaitingConnections()
		i.network.healPartition()
	}, func() (report []byte) {
		planPath := filepath.Join(i.directory, "plan.json")
		i.waitUntil("the ranges are recovered", func(ctx context.Context) (err error) {
			if _, err = i.runCommand(ctx, "recover", "plan", "--lost-stores", strings.Join(lostIDs, ","), "--output", planPath); err == nil {
				report, err = i.runCommand(ctx, "recover", "apply", "--input", planPath, "--accept-data-loss", "--json")
			}
			return err
		})
		startProcesses(lost)
		return report
	}))
	i.acknowledgeRecovery("ranges_recovered")
	i.setGCRetention(previousRetention)
}

// auditMetaRecovery destroys a majority of the meta members, or all of them.
func (i *injector) auditMetaRecovery(run *audit.Audit) {
	lost := i.drawNodes(roleMeta, i.config.metaCount-i.random.IntN(i.getMinoritySize(roleMeta)+1))
	var storeAddresses []string
	for _, n := range i.listStores() {
		storeAddresses = append(storeAddresses, n.address)
	}
	requireNoError(i.t, "check the recovery of meta", run.RunRecovery(func() {
		time.Sleep(i.drawDuration(recoveryLoadTime))
		i.destroyNodes(lost)
	}, func() []byte {
		startProcesses(lost)
		i.waitUntil("meta is recovered", func(ctx context.Context) error {
			_, err := i.runCommand(ctx, "recover", "meta", "--stores", strings.Join(storeAddresses, ","), "--accept-data-loss")
			return err
		})
		return []byte("{}")
	}))
	i.acknowledgeRecovery("meta_recovered")
}

func (i *injector) auditFencedPromotion(run *audit.Audit) {
	i.kinds, i.pending, i.waitForLoad = listIntactDiskKinds(), nil, nil
	requireNoError(i.t, "check the fenced promotion", run.RunFencedPromotion(func() {
		ctx, cancel := context.WithTimeout(i.t.Context(), 3*maxFaultDuration)
		defer cancel()
		i.injectFaults(ctx)
	}))
}

// acknowledgeRecovery requires that the recovery has raised an incident of kind, and none that the faults cannot justify.
func (i *injector) acknowledgeRecovery(kind string) {
	var incidents []admin.Incident
	i.waitUntilHealthy()
	i.recoveryCounts[kind]++
	i.waitUntil("the status lists the incident", func(ctx context.Context) error {
		status, err := i.session.GetStatus(ctx)
		if err != nil {
			return err
		}
		incidents = slices.DeleteFunc(slices.Clone(status.Incidents), func(incident admin.Incident) bool { return incident.IsAcknowledged })
		if !slices.ContainsFunc(incidents, func(incident admin.Incident) bool { return incident.Kind == kind }) {
			return fmt.Errorf("no unacknowledged incident has kind=%s", kind)
		}
		i.checkIncidents(status)
		return nil
	})
	for _, incident := range incidents {
		_, err := i.runCommand(i.t.Context(), "incident", "acknowledge", fmt.Sprint(incident.ID))
		requireNoError(i.t, "acknowledge an incident", err)
	}
}
