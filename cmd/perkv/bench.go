package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"time"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/nodehttp"
	"github.com/perkv/perkv/internal/process"
	"github.com/perkv/perkv/internal/workload"
)

const (
	maxClientHeapHeadroom = 1 << 30
	// An open loop uses minClientProcs threads, or one for each transferRatePerProc. Spare threads spin, and
	// delay the servers of a local cluster.
	minClientProcs      = 8
	transferRatePerProc = 6000
)

type benchCommand struct {
	Wallet benchWalletCommand `cmd:"" help:"Run the wallet mix and check every answer. Exit 1 on a wrong one."`
	Merge  benchMergeCommand  `cmd:"" help:"Combine the saved results of several instances."`
}

type benchWalletCommand struct {
	WalletCount          int64         `default:"100000" help:"Number of wallets. Absent ones are loaded first."`
	Rate                 float64       `default:"0" help:"Transfers per second. 0 runs a closed loop."`
	Concurrency          int           `placeholder:"COUNT" help:"Clients (256), or in-flight limit (rate/5, up to 16384)."`
	Duration             time.Duration `default:"30s" help:"Measured time."`
	Warmup               time.Duration `default:"0s" help:"Unmeasured time before it."`
	Skew                 string        `default:"merchant" enum:"merchant,uniform,single" help:"Payees: ${enum}."`
	API                  string        `default:"${default_api}" help:"Client API of the transfers: batch or interactive."`
	CoordinatorCrashRate float64       `default:"0" help:"Fraction of the transfers that are abandoned in mid-commit."`
	Seed                 uint64        `default:"1" help:"Seed, which is combined with the number of the run."`
	InitialBalance       int64         `default:"1000000000" help:"Balance of each wallet in a new data set."`
	RangeCount           int           `placeholder:"COUNT" help:"Ranges to create before loading. Default: by size."`
	InstanceIndex        int           `default:"0" help:"Index of this instance, from 0."`
	InstanceCount        int           `default:"1" help:"Instances that share the report and the final check."`
	StartTime            time.Time     `placeholder:"TIME" help:"RFC 3339 time at which the warm-up starts."`
	ResultFile           string        `type:"path" placeholder:"FILE" help:"Save the result for 'perkv bench merge'."`
	Quiet                bool          `help:"Print no progress."`
	connectionFlags
	outputFlags
}

func (c *benchWalletCommand) Run(ctx context.Context) error {
	config := workload.Config{
		WalletCount: c.WalletCount, InitialBalance: c.InitialBalance, RangeCount: c.RangeCount,
		Rate: c.Rate, Concurrency: c.Concurrency, StartTime: c.StartTime, Warmup: c.Warmup, Duration: c.Duration,
		Timeout: c.Timeout, Skew: c.Skew, API: c.API, CrashRate: c.CoordinatorCrashRate, Seed: c.Seed,
		InstanceIndex: c.InstanceIndex, InstanceCount: c.InstanceCount,
	}
	if err := config.Validate(); err != nil {
		return err
	}
	if !c.Quiet {
		progress := newProgressPrinter()
		config.OnPhaseProgress, config.OnSample = progress.printPhase, progress.printSample
	}
	result, err := runWorkload(ctx, &c.connectionFlags, config)
	if result == nil {
		return err
	}
	if c.ResultFile != "" {
		content, encodeErr := result.Encode()
		err = errors.Join(err, encodeErr, os.WriteFile(c.ResultFile, content, 0o644))
	}
	return errors.Join(reportResult(c.outputFlags, result), err)
}

// runWorkload completes config from the cluster's status and runs it.
func runWorkload(ctx context.Context, flags *connectionFlags, config workload.Config) (*workload.Result, error) {
	tlsConfig, err := flags.loadTLS()
	if err != nil {
		return nil, err
	}
	if memorySize, err := process.GetMemorySize(); err == nil {
		headroom := min(memorySize/16, maxClientHeapHeadroom)
		process.AdviseHugePages(headroom)
		process.SetHeapHeadroom(headroom)
	}
	if config.Rate > 0 && os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), max(minClientProcs, int(config.Rate/transferRatePerProc))))
	}
	var result *workload.Result
	err = flags.runSession(ctx, func(session *admin.Session) (err error) {
		statusContext, cancel := flags.limitTime(ctx)
		defer cancel()
		status, err := session.GetStatus(statusContext)
		if err != nil {
			return err
		}
		var httpAddresses []string
		for _, node := range status.ListNodes() {
			if node.State != admin.StateReplaced && node.HTTPAddress != "" {
				httpAddresses = append(httpAddresses, node.HTTPAddress)
			}
		}
		config.RangeCount = cmp.Or(config.RangeCount,
			workload.ChooseRangeCount(config.WalletCount, len(status.Stores), status.Settings.RangeSizeBytes))
		config.ReadClientCPU = process.GetCPUTime
		config.ReadServerCPU = func(ctx context.Context) map[string]time.Duration {
			return nodehttp.NewClient(tlsConfig).FetchCPUTimes(ctx, httpAddresses)
		}
		result, err = workload.Run(ctx, session.Client, config)
		return err
	})
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return result, err
}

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
	fmt.Fprintf(writer, "Wallet mix: %d wallets, %s skew, %s API, %.0f s\n\n",
		r.WalletCount, r.Skew, r.API, r.DurationSeconds)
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
	fmt.Fprintf(writer, "Declined, abandoned transfers:\t%d, %d\n", r.DeclinedCount, r.CrashedCount)
	fmt.Fprintf(writer, "Reports:\t%d\nErrors:\t%d\nViolations:\t%d\n", r.ReportCount, r.ErrorCount, r.ViolationCount)
	for _, message := range r.Errors {
		fmt.Fprintln(writer, "  error: "+message)
	}
	for _, message := range r.Violations {
		fmt.Fprintln(writer, "  violation: "+message)
	}
}

type benchMergeCommand struct {
	Files []string `arg:"" help:"Files written by 'perkv bench wallet --result-file'."`
	outputFlags
}

func (c *benchMergeCommand) Run() error {
	results := make([]*workload.Result, len(c.Files))
	pathsByContent := map[string]string{}
	for index, path := range c.Files {
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if other, isRepeated := pathsByContent[string(content)]; isRepeated {
			return fmt.Errorf("%s and %s hold the same result: expected each result once", other, path)
		}
		pathsByContent[string(content)] = path
		if results[index], err = workload.DecodeResult(content); err != nil {
			return fmt.Errorf("%s was not written by --result-file: %w", path, err)
		}
	}
	merged, err := workload.MergeResults(results)
	if err != nil {
		return err
	}
	return reportResult(c.outputFlags, merged)
}
