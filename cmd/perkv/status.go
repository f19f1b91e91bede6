package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/health"
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const lostMetaAdvice = "Start the members that are down with their data directories, and check the network. If most members' disks are " +
	"lost for good, keep every remaining data directory, start empty members in their place, and run `perkv recover meta`."

type statusCommand struct {
	connectionFlags
	outputFlags
}

func (c *statusCommand) Run(ctx context.Context) error {
	err := c.runOperation(ctx, func(operationContext context.Context, session *admin.Session) error {
		status, err := session.GetStatus(operationContext)
		if errors.Is(err, context.DeadlineExceeded) { // Without that cause, runSession adds no advice to run this command.
			return fmt.Errorf("query the meta leader, which needs a majority of the meta members: %v\n  %s\n%s", err,
				strings.Join(session.DescribeMembers(ctx), "\n  "), lostMetaAdvice)
		} else if err != nil {
			return fmt.Errorf("query the meta leader: %w", err)
		}
		return c.printReport(status, func(writer io.Writer) { printStatus(writer, status) })
	})
	if kv.HasCode(err, pb.Code_CODE_UNAVAILABLE) { // No endpoint is a usable member.
		return fmt.Errorf("%w\n%s", err, lostMetaAdvice)
	}
	return err
}

func printStatus(writer io.Writer, status *admin.Status) {
	fmt.Fprintf(writer, "Cluster:\t%s\nOracle leader:\t%s\n", status.ClusterID, status.OracleLeaderAddress)
	fmt.Fprintf(writer, "Ranges:\t%d (%d under-replicated, %d unavailable)\n",
		status.RangeCount, status.UnderReplicatedRangeCount, status.UnavailableRangeCount)
	fmt.Fprintf(writer, "Locks:\t%d\nSafe point:\t%s\n", status.LockCount, formatSafePoint(status.ReadSafePoint))
	fmt.Fprintf(writer, "Outcome safe point:\t%s\n", formatSafePoint(status.OutcomeSafePoint))
	settings := status.Settings
	fmt.Fprintf(writer, "Settings:\treplica count %d, range size %s, GC retention %s, outcome retention %s, store repair delay %s\n",
		settings.ReplicaCount, humanize.IBytes(settings.RangeSizeBytes),
		formatMilliseconds(settings.GCRetentionMS), formatMilliseconds(settings.OutcomeRetentionMS),
		formatMilliseconds(settings.StoreRepairDelayMS))
	if status.StoreEpoch > 0 || status.MetaEpoch > 0 {
		fmt.Fprintf(writer, "Recovery epochs:\tstores %d, meta %d\n", status.StoreEpoch, status.MetaEpoch)
	}
	if status.PromotionEpoch > 0 {
		fmt.Fprintf(writer, "Promotion epoch:\t%d\n", status.PromotionEpoch)
	}
	printBackups(writer, status)
	printSettingsProgress(writer, status)
	printClusterVersion(writer, status.Upgrade)

	fmt.Fprintln(writer, "\nMETA\tADDRESS\tHTTP\tSTATE\tVERSION")
	for _, node := range status.MetaMembers {
		fmt.Fprintf(writer, "%d\t%s\t%s\t%s\t%s\n", node.NodeID, node.Address, cmp.Or(node.HTTPAddress, "-"), formatState(node),
			cmp.Or(node.Version, "-"))
	}
	fmt.Fprintln(writer, "\nSTORE\tADDRESS\tHTTP\tZONE\tSTATE\tREPLICAS\tLEADERS\tUSED\tAVAILABLE\tREADS/S\tCOMMITS/S\tVERSION")
	for _, node := range status.Stores {
		fmt.Fprintf(writer, "%d\t%s\t%s\t%s\t%s\t%d\t%d\t%s\t%s\t%.0f\t%.0f\t%s\n",
			node.NodeID, node.Address, cmp.Or(node.HTTPAddress, "-"), cmp.Or(node.Zone, "-"), formatState(node),
			node.ReplicaCount, node.LeaderCount, humanize.IBytes(node.UsedBytes), humanize.IBytes(node.AvailableBytes),
			node.ReadsPerSecond, node.CommitsPerSecond, cmp.Or(node.Version, "-"))
	}
	printHottest(writer, status)
	if len(status.Holds) > 0 {
		fmt.Fprintln(writer)
		printHolds(writer, status.Holds)
	}
	printInactiveSafetyFixes(writer, status.Upgrade)
	printMessages(writer, "Warnings", status.Warnings)
	printMessages(writer, "Problems", status.Problems)
}

func printMessages(writer io.Writer, title string, messages []string) {
	if len(messages) > 0 {
		fmt.Fprintf(writer, "\n%s:\n", title)
	}
	for _, message := range messages {
		fmt.Fprintln(writer, "  "+message)
	}
}

func formatState(node admin.Node) string {
	if node.IsFenced {
		return "fenced"
	}
	if node.MaintenanceTTLMS > 0 {
		return fmt.Sprintf("%s,maintenance(%s)", node.State, formatMilliseconds((node.MaintenanceTTLMS+999)/1000*1000))
	}
	if node.State == admin.StateDraining && !node.IsLive {
		return admin.StateDraining + "," + admin.StateDown
	}
	switch node.Health {
	case health.StateSlow.String():
		return fmt.Sprintf("%s,%s(%s)", node.State, node.Health, node.SlowCause)
	case health.StateRecovering.String():
		return node.State + "," + node.Health
	}
	return node.State
}

func printHottest(writer io.Writer, status *admin.Status) {
	const maxRowCount = 5
	if len(status.HottestKeys) > 0 {
		fmt.Fprintln(writer, "\nHOT KEY\tWRITES/S")
	}
	for _, key := range status.HottestKeys[:min(len(status.HottestKeys), maxRowCount)] {
		fmt.Fprintf(writer, "%s\t%.0f\n", key.Key, key.WritesPerSecond)
	}
	for index, hot := range status.HottestRanges[:min(len(status.HottestRanges), maxRowCount)] {
		if hot.Load == 0 { // The list descends.
			break
		}
		if index == 0 {
			fmt.Fprintln(writer, "\nHOT RANGE\tSTART\tLEADER\tLOAD")
		}
		fmt.Fprintf(writer, "%d\t%s\t%s\t%.0f\n", hot.RangeID, cmp.Or(hot.StartKey, "-"), hot.LeaderAddress, hot.Load)
	}
}

func formatTimestamp(ts kv.Timestamp) string {
	if ts == 0 {
		return "0"
	}
	return fmt.Sprintf("%d (%s)", ts, kv.GetTime(ts).UTC().Format(time.RFC3339))
}

func formatSafePoint(ts kv.Timestamp) string {
	if ts == 0 {
		return "none yet"
	}
	return formatTimestamp(ts)
}

func formatMilliseconds(count uint64) string {
	return (time.Duration(count) * time.Millisecond).String()
}
