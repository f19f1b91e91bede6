package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/recovery"
	"github.com/perkv/perkv/internal/transport"
)

// maxPrintedTransactionCount bounds the text report. The JSON report lists every transaction.
const maxPrintedTransactionCount = 100

type recoverCommand struct {
	Plan  recoverPlanCommand  `cmd:"" set:"default_timeout=30s" help:"Show how the ranges without a majority would be rebuilt, and save that plan."`
	Apply recoverApplyCommand `cmd:"" set:"default_timeout=10m" help:"Fence the lost stores, rebuild the ranges of a plan, and report what is in doubt."`
	Meta  recoverMetaCommand  `cmd:"" set:"default_timeout=2m" help:"Rebuild the meta group from a surviving member or from the stores."`
}

// runRangeRecovery connects and calls run, which has --timeout to finish.
func (f *connectionFlags) runRangeRecovery(ctx context.Context, run func(context.Context, *recovery.Ranges) error) error {
	tlsConfig, err := f.loadTLS()
	if err != nil {
		return err
	}
	return f.runOperation(ctx, func(ctx context.Context, session *admin.Session) error {
		ranges := recovery.OpenRanges(session.Connection, transport.PoolConfig{TLS: tlsConfig})
		defer ranges.Close()
		return run(ctx, ranges)
	})
}

func printStep(description string) { fmt.Fprintf(os.Stderr, "%s.\n", description) }

type recoverPlanCommand struct {
	LostStores commaList `required:"" env:"-" placeholder:"ID" help:"Ids of the stores whose disks are lost for good."`
	Output     string    `required:"" env:"-" type:"path" placeholder:"FILE" help:"File for the plan."`
	connectionFlags
	outputFlags
}

func (c *recoverPlanCommand) Run(ctx context.Context) error {
	var lostIDs []kv.NodeID
	for text := range strings.FieldsSeq(strings.Join(c.LostStores, " ")) {
		nodeID, err := strconv.ParseUint(text, 10, 32)
		if err != nil {
			return fmt.Errorf("--lost-stores has %q: expected store ids from `perkv status`, such as 4,8", text)
		}
		lostIDs = append(lostIDs, kv.NodeID(nodeID))
	}
	if len(lostIDs) == 0 {
		return errors.New("--lost-stores is empty: expected store ids from `perkv status`, such as 4,8")
	}
	if err := checkPlanOutput(c.Output); err != nil {
		return err
	}
	return c.runRangeRecovery(ctx, func(ctx context.Context, ranges *recovery.Ranges) error {
		plan, err := ranges.CreatePlan(ctx, lostIDs)
		if errors.Is(err, recovery.ErrNothingToRecover) {
			return negativeAnswerError{err}
		} else if err != nil {
			return err
		}
		if err := writePlanFile(c.Output, plan); err != nil {
			return fmt.Errorf("write --output: %w", err)
		}
		return c.printReport(plan, func(writer io.Writer) {
			fmt.Fprintf(writer, "The plan gives up the stores %v of the cluster %s for good, and rebuilds %d ranges.\n", plan.LostStoreIDs,
				plan.ClusterID, len(plan.Ranges))
			printPlannedRanges(writer, plan.Ranges, plan.Warnings)
			fmt.Fprintf(writer, "Nothing has changed yet. Later commits in these spans may be lost. Make sure that the lost stores stay "+
				"stopped or isolated, then run:\n  perkv recover apply --input %s --accept-data-loss\n", quoteShellWord(c.Output))
		})
	})
}

// checkPlanOutput lets a plan replace only an empty file or an earlier plan.
func checkPlanOutput(path string) error {
	if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() && info.Size() > 0 {
		if _, err := readPlanFile(path); err != nil {
			return fmt.Errorf("--output %s exists and is no unchanged plan: delete it, or choose another file", path)
		}
	}
	return nil
}

func writePlanFile(path string, plan *recovery.Plan) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = plan.WriteTo(file)
	return errors.Join(err, file.Close())
}

func readPlanFile(path string) (*recovery.Plan, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return recovery.ReadPlan(file)
}

func printPlannedRanges(writer io.Writer, ranges []recovery.PlannedRange, warnings []string) {
	fmt.Fprintln(writer, "\nSTART\tEND\tFORMER RANGE\tSTORE\tCOMPLETE UP TO")
	for _, planned := range ranges {
		completeness := formatTimestamp(planned.CompleteTS)
		if planned.IsEmpty {
			completeness = "EMPTY: no replica has survived"
		} else if planned.IsLive && len(planned.EndKey) == 0 {
			completeness += ", not rebuilt: any key may belong to a partial transaction"
		} else if planned.IsLive {
			completeness += ", not rebuilt: a transaction's primary key was"
		}
		fmt.Fprintf(writer, "%s\t%s\t%s\t%s\t%s\n", cmp.Or(planned.StartKey.String(), "-"), cmp.Or(planned.EndKey.String(), "-"),
			formatIndex(planned.SourceRangeID), formatIndex(uint64(planned.StoreID)), completeness)
	}
	fmt.Fprintln(writer)
	for _, warning := range warnings {
		fmt.Fprintf(writer, "Warning: %s.\n", warning)
	}
}

type recoverApplyCommand struct {
	Input          string `required:"" env:"-" type:"path" placeholder:"FILE" help:"Output of 'perkv recover plan'."`
	AcceptDataLoss bool   `env:"-" help:"Confirm that the commits that only the lost stores have are given up."`
	connectionFlags
	outputFlags
}

func (c *recoverApplyCommand) Run(ctx context.Context) error {
	plan, err := readPlanFile(c.Input)
	if err != nil {
		return fmt.Errorf("read --input %s: %w", c.Input, err)
	}
	if !c.AcceptDataLoss {
		return fmt.Errorf("the plan gives up the stores %v, and every commit that only they have: restart them if their disks still "+
			"exist, or add --accept-data-loss", plan.LostStoreIDs)
	}
	return c.runRangeRecovery(ctx, func(ctx context.Context, ranges *recovery.Ranges) error {
		report, err := ranges.ApplyPlan(ctx, plan, printStep)
		if err != nil {
			return err
		}
		return cmp.Or(c.printReport(report, func(writer io.Writer) { printRecoveryReport(writer, report) }), checkRecoveryReport(report))
	})
}

// checkRecoveryReport returns a negative answer if neither a snapshot nor the lists of report lead to a consistent state.
func checkRecoveryReport(report *recovery.Report) error {
	if report.CompleteTS != 0 || !report.IsAuditTruncated {
		return nil
	}
	return negativeAnswerError{errors.New("every key is served, but no consistent snapshot is left, and partial transactions may be in " +
		"no list: restore a backup into a new cluster, or check every key against the application's records")}
}

func printRecoveryReport(writer io.Writer, report *recovery.Report) {
	fmt.Fprintf(writer, "Every key is served in epoch %d, and the stores %v are fenced. These spans are in doubt:\n", report.Epoch, report.LostStoreIDs)
	printPlannedRanges(writer, report.Ranges, report.Warnings)
	if report.CompleteTS == 0 {
		fmt.Fprintln(writer, "Complete up to:\tno timestamp")
	} else {
		fmt.Fprintf(writer, "Complete up to:\t%s\n", formatTimestamp(report.CompleteTS))
	}
	fmt.Fprintf(writer, "In doubt:\tlater commits in those spans, of transactions that started before %s\n", formatTimestamp(report.RecoveryTS))
	fmt.Fprintf(writer, "Searched:\t%d transactions that committed after %s\n", report.AuditedTransactionCount, formatTimestamp(report.AuditedAfterTS))
	fmt.Fprintf(writer, "Incomplete:\t%d, whose records contradict each other\n", len(report.IncompleteTransactions))
	fmt.Fprintf(writer, "Unverified:\t%d, which committed late enough to have lost keys without a trace\n", report.UnverifiedTransactionCount)
	fmt.Fprintf(writer, "Unconfirmed:\t%d, which the recovery may have committed although they had failed: check them before any repair\n",
		len(report.UnconfirmedTransactions))
	if report.IsAuditTruncated {
		fmt.Fprintln(writer, "The search has reached its limit or the GC safe point, so the lists omit transactions.")
	}
	printTransactions(writer, "UNCONFIRMED", report.UnconfirmedTransactions)
	printTransactions(writer, "INCOMPLETE", report.IncompleteTransactions)
	printTransactions(writer, "UNVERIFIED", report.UnverifiedTransactions)
	fmt.Fprintln(writer, "\nEach rebuilt range has one replica until other stores take copies: add stores on empty directories now.")
	if report.CompleteTS > 0 && report.CompleteTS == report.AuditedAfterTS {
		fmt.Fprintf(writer, "The last complete snapshot stays readable for %s. To keep it longer, run:\n"+
			"  perkv snapshot hold reconciliation --at %d --ttl 24h\n", recovery.HoldTTL, report.CompleteTS)
	}
}

func printTransactions(writer io.Writer, title string, transactions []recovery.Transaction) {
	if len(transactions) > 0 {
		fmt.Fprintf(writer, "\n%s: START TS\tCOMMIT TS\tCOMMITTED KEYS\tUNCOMMITTED KEYS\n", title)
	}
	for _, transaction := range transactions[:min(len(transactions), maxPrintedTransactionCount)] {
		fmt.Fprintf(writer, "%d\t%d\t%d: %v\t%v\n", transaction.StartTS, transaction.CommitTS, transaction.CommittedKeyCount,
			transaction.CommittedKeys, transaction.UncommittedKeys)
	}
	if len(transactions) > maxPrintedTransactionCount {
		fmt.Fprintln(writer, "Repeat the command with --json for the others.")
	}
}
