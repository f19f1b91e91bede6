package main

import (
	"fmt"
	"io"

	"github.com/perkv/perkv/internal/workload"
)

// reportResult prints result, and fails if it has a violation.
func reportResult(output outputFlags, result *workload.Result) error {
	if err := output.printReport(result, func(writer io.Writer) { printResult(writer, result) }); err != nil {
		return err
	}
	if result.ViolationCount > 0 {
		examples := result.Violations[:min(len(result.Violations), 1)]
		return negativeAnswerError{fmt.Errorf("found %d violations, such as %q", result.ViolationCount, examples)}
	}
	return nil
}

func printResult(writer io.Writer, r *workload.Result) {
	for _, step := range r.Steps {
		fmt.Fprintln(writer, formatStep(step))
	}
	if len(r.Steps) > 0 && r.ViolationCount == 0 {
		fmt.Fprintf(writer, "\nFigures at %g transfers/s\n", r.Rate)
	}
	history := ""
	if r.HistoryDepth > 0 {
		history = fmt.Sprintf(" with history depth %d", r.HistoryDepth)
	}
	fmt.Fprintf(writer, "Wallet mix: %d wallets%s, %s skew, %s API, %.0f s\n\n",
		r.WalletCount, history, r.Skew, r.API, r.DurationSeconds)
	const rowFormat = "%s\t%.0f\t%.2f\t%.2f\t%.2f\t%.2f\n"
	fmt.Fprintln(writer, "\tPER SECOND\tP50 MS\tP99 MS\tP99.9 MS\tMAX MS")
	fmt.Fprintf(writer, rowFormat, "Transfers",
		r.TransfersPerSecond, r.TransferP50MS, r.TransferP99MS, r.TransferP999MS, r.TransferMaxMS)
	fmt.Fprintf(writer, rowFormat+"\n", "Reads", r.ReadsPerSecond, r.ReadP50MS, r.ReadP99MS, r.ReadP999MS, r.ReadMaxMS)
	if r.Skew != workload.SkewUniform {
		fmt.Fprintf(writer, "Busiest merchant's p99:\t%.2f ms\n", r.MerchantP99MS)
	}
	fmt.Fprintf(writer, "Longest time without a commit:\t%.1f ms\n", r.LongestCommitGapMS)
	serverCPU := fmt.Sprintf("%.0f us", r.ServerCPUPerTransfer)
	if r.ServerCoreCount == 0 {
		serverCPU = "not measured"
	} else if !r.IsServerCPUComplete {
		serverCPU = "at least " + serverCPU + " (a node stopped or restarted)"
	}
	fmt.Fprintf(writer, "Client CPU per transfer:\t%.0f us\nServer CPU per transfer:\t%s\n",
		r.ClientCPUPerTransfer, serverCPU)
	printCosts(writer, r.Costs)
	fmt.Fprintf(writer, "Declined, abandoned transfers:\t%d, %d\n", r.DeclinedCount, r.CrashedCount)
	fmt.Fprintf(writer, "Reports:\t%d\nErrors:\t%d\nViolations:\t%d\n", r.ReportCount, r.ErrorCount, r.ViolationCount)
	for _, message := range r.Errors {
		fmt.Fprintln(writer, "  error: "+message)
	}
	for _, message := range r.Violations {
		fmt.Fprintln(writer, "  violation: "+message)
	}
}

func printCosts(writer io.Writer, costs workload.Costs) {
	for _, line := range []struct {
		name, format string
		value        *float64
	}{
		{"Client socket writes", "%.2f", costs.ClientSocketWrites},
		{"Server socket writes", "%.2f", costs.ServerSocketWrites},
		{"Server frames", "%.2f", costs.ServerFrames},
		{"Raft commands", "%.2f", costs.RaftCommands},
		{"Raft entries", "%.2f", costs.RaftEntries},
		{"Raft messages", "%.2f", costs.RaftMessages},
		{"Syncs", "%.3f", costs.Syncs},
		{"Disk bytes (log)", "%.0f", costs.LogBytes},
		{"Disk bytes (tables)", "%.0f", costs.TableBytes},
	} {
		text := "not measured"
		if line.value != nil {
			text = fmt.Sprintf(line.format, *line.value)
		}
		fmt.Fprintf(writer, "%s per transfer:\t%s\n", line.name, text)
	}
}

func formatStep(step workload.RateStep) string {
	verdict := "within the bounds"
	if !step.IsWithinBounds {
		verdict = step.Failure
	}
	return fmt.Sprintf("rate %g: %.0f transfers/s, transfer p99 %.2f ms, read p99 %.2f ms: %s",
		step.Rate, step.TransfersPerSecond, step.TransferP99MS, step.ReadP99MS, verdict)
}
