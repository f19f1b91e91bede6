package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/perkv/perkv/internal/recovery"
	"github.com/perkv/perkv/internal/transport"
)

type recoverMetaCommand struct {
	Stores         commaList     `placeholder:"ADDRESS" help:"Addresses of the running stores. Needed unless a surviving member knows them."`
	MinTimestamp   timestampFlag `env:"-" rejectenv:"" placeholder:"TS" help:"A timestamp or time above all that were issued, if too few stores can prove one."`
	AcceptDataLoss bool          `env:"-" help:"Replace the meta group. Without it, the command only shows the plan."`
	connectionFlags
	outputFlags
}

func (c *recoverMetaCommand) Run(ctx context.Context) error {
	tlsConfig, err := c.loadTLS()
	if err := cmp.Or(err, validateAddresses("--stores", c.Stores...)); err != nil {
		return err
	}
	meta := recovery.OpenMeta(recovery.MetaOptions{
		Endpoints: c.Endpoints, StoreAddresses: c.Stores, ClusterID: uint64(c.ClusterID), MinTimestamp: uint64(c.MinTimestamp.value),
	}, transport.PoolConfig{TLS: tlsConfig})
	defer meta.Close()
	ctx, cancel := c.limitTime(ctx)
	defer cancel()
	var report *recovery.MetaReport
	if c.AcceptDataLoss {
		report, err = meta.Recover(ctx, printStep)
	} else {
		report, err = meta.CreatePlan(ctx)
	}
	if err != nil {
		return err
	}
	if err := c.printReport(report, func(writer io.Writer) { printMetaReport(writer, report, c.AcceptDataLoss) }); err != nil || c.AcceptDataLoss {
		return err
	}
	return negativeAnswerError{errors.New("this is only the plan, and nothing has changed: make sure that the lost members stay stopped " +
		"or isolated, then repeat the command with --accept-data-loss")}
}

func printMetaReport(writer io.Writer, report *recovery.MetaReport, isApplied bool) {
	fmt.Fprintf(writer, "Cluster:\t%s\nMeta epoch:\t%d\nMembers:\t%s\n", report.ClusterID, report.MetaEpoch, strings.Join(report.MemberAddresses, ", "))
	if len(report.AbsentEndpoints) > 0 {
		fmt.Fprintf(writer, "Absent endpoints:\t%s, which join once they start on empty directories\n", strings.Join(report.AbsentEndpoints, ", "))
	}
	if report.IsAlreadyRecovered {
		fmt.Fprintln(writer, "An earlier recovery has founded this group, which has a leader: `perkv incident list` shows what it has lost.")
		return
	}
	proof := "proven by the witnesses"
	if !report.IsProven {
		proof = "UNPROVEN: it rests on --min-timestamp"
	}
	fmt.Fprintf(writer, "Source:\t%s\nStores:\t%v\n", cmp.Or(report.SourceAddress, "the stores"), report.StoreIDs)
	if len(report.AbsentStoreIDs) > 0 {
		fmt.Fprintf(writer, "Absent or former stores:\t%v\n", report.AbsentStoreIDs)
	}
	fmt.Fprintf(writer, "Timestamps exceed:\t%s, %s\n", formatTimestamp(report.TimestampBound), proof)
	fmt.Fprintf(writer, "Safe point:\t%s\nHolds kept:\t%d\n", formatSafePoint(report.ReadSafePoint), len(report.HoldNames))
	for _, loss := range report.Losses {
		fmt.Fprintf(writer, "Lost:\t%s\n", loss)
	}
	if isApplied {
		fmt.Fprintln(writer, "Meta serves again. If its addresses have changed, update --join and the clients' endpoints. Then see `perkv status`.")
	}
}
