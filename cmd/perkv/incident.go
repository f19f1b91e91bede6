package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/perkv/perkv/internal/admin"
	clusterversion "github.com/perkv/perkv/internal/version"
)

type incidentCommand struct {
	List        incidentListCommand        `cmd:"" help:"List the recorded incidents, with their ranges."`
	Acknowledge incidentAcknowledgeCommand `cmd:"" help:"Remove incidents from the problems of the status, and end their alert."`
}

type incidentListCommand struct {
	connectionFlags
	outputFlags
}

func (c *incidentListCommand) Run(ctx context.Context) error {
	return c.runOperation(ctx, func(ctx context.Context, session *admin.Session) error {
		status, err := session.GetConfirmedStatus(ctx)
		if err != nil {
			return err
		}
		return c.printReport(status.Incidents, func(writer io.Writer) {
			if len(status.Incidents) == 0 {
				fmt.Fprintln(writer, "No incident is recorded.")
			}
			for _, incident := range status.Incidents {
				printIncident(writer, incident)
			}
		})
	})
}

func printIncident(writer io.Writer, incident admin.Incident) {
	state := "not acknowledged"
	if incident.IsAcknowledged {
		state = "acknowledged"
	}
	fmt.Fprintf(writer, "Incident %d at %s (%s, %s): %s\n", incident.ID, incident.Time.Format(time.RFC3339), incident.Kind, state,
		incident.Summary)
	if len(incident.Ranges) > 0 {
		fmt.Fprintln(writer, "  RANGE\tSTART\tEND\tSTORES\tFIRST INDEX\tLAST INDEX")
	}
	for _, affected := range incident.Ranges {
		fmt.Fprintf(writer, "  %d\t%s\t%s\t%v\t%s\t%s\n", affected.RangeID, cmp.Or(affected.StartKey, "-"), cmp.Or(affected.EndKey, "-"),
			affected.StoreIDs, formatIndex(affected.FirstIndex), formatIndex(affected.LastIndex))
	}
	if incident.OmittedRangeCount > 0 {
		fmt.Fprintf(writer, "  %d more ranges of node %d are affected.\n", incident.OmittedRangeCount, incident.NodeID)
	}
	if incident.OmittedIncidentCount > 0 {
		fmt.Fprintf(writer, "  %d other incidents are only in the nodes' logs.\n", incident.OmittedIncidentCount)
	}
}

func formatIndex(index uint64) string {
	if index == 0 {
		return "-"
	}
	return strconv.FormatUint(index, 10)
}

type incidentAcknowledgeCommand struct {
	IDs []uint64 `arg:"" name:"id" help:"Ids of the incidents."`
	connectionFlags
	outputFlags
}

func (c *incidentAcknowledgeCommand) Run(ctx context.Context) error {
	return c.runOperation(ctx, func(ctx context.Context, session *admin.Session) error {
		if _, err := session.RequireFeature(ctx, clusterversion.Incidents, "the incident log"); err != nil {
			return err
		}
		if err := session.AcknowledgeIncidents(ctx, c.IDs...); err != nil {
			return err
		}
		return c.printLine(map[string]any{"ids": c.IDs}, "Acknowledged the incidents %v.", c.IDs)
	})
}
