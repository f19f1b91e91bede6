package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/perkv/perkv/internal/workload"
)

type benchCommand struct {
	Wallet benchWalletCommand `cmd:"" help:"Run the wallet mix and check every result. Exit 1 on a wrong one."`
	Merge  benchMergeCommand  `cmd:"" help:"Combine the saved results of several instances."`
	Worker benchWorkerCommand `cmd:"" hidden:""`
}

type benchWalletCommand struct {
	WalletCount          int64         `default:"100000" help:"Number of wallets. Absent ones are loaded first."`
	HistoryDepth         int64         `placeholder:"COUNT" help:"Ledger entries to load for each wallet. Default: as in the data set, or 0."`
	Rate                 float64       `default:"0" help:"Transfers per second. 0 runs a closed loop."`
	FindRate             bool          `help:"Search for the highest rate within the bounds, from --rate."`
	MaxTransferP99       time.Duration `name:"max-transfer-p99" env:"PERKV_MAX_TRANSFER_P99" default:"20ms" help:"Bound of --find-rate on transfers."`
	MaxReadP99           time.Duration `name:"max-read-p99" env:"PERKV_MAX_READ_P99" default:"5ms" help:"Bound of --find-rate on reads."`
	ProcessCount         int           `default:"1" help:"Client processes, which share --rate and --concurrency."`
	Concurrency          int           `placeholder:"COUNT" help:"Clients (256), or in-flight limit (rate/5, up to 16384)."`
	Duration             time.Duration `default:"30s" help:"Measured time."`
	Warmup               time.Duration `default:"0s" help:"Unmeasured time before it."`
	Skew                 string        `default:"merchant" enum:"merchant,uniform,single" help:"Payees: ${enum}."`
	API                  string        `default:"${default_api}" help:"Client API of the transfers: batch, sequenced (a batch with sequence numbers and running balances) or interactive."`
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
	slowCallFlags
	outputFlags
}

func (c *benchWalletCommand) Run(ctx context.Context) error {
	config := workload.Config{
		WalletCount: c.WalletCount, InitialBalance: c.InitialBalance, HistoryDepth: c.HistoryDepth, RangeCount: c.RangeCount,
		Rate: c.Rate, Concurrency: c.Concurrency, StartTime: c.StartTime, Warmup: c.Warmup, Duration: c.Duration,
		Timeout: c.Timeout, Skew: c.Skew, API: c.API, CrashRate: c.CoordinatorCrashRate, Seed: c.Seed,
		InstanceIndex: c.InstanceIndex, InstanceCount: c.InstanceCount,
	}
	if err := c.checkConfig(config); err != nil {
		return err
	}
	search := workload.RateSearch{MaxTransferP99: c.MaxTransferP99, MaxReadP99: c.MaxReadP99, OnStep: func(workload.RateStep) {}}
	if !c.Quiet {
		progress := newProgressPrinter()
		config.OnPhaseProgress, config.OnSample = progress.printPhase, progress.printSample
		search.OnStep = func(step workload.RateStep) {
			progress.printEvent("%s", formatStep(step))
			progress.resetPhase()
		}
	}
	var result *workload.Result
	err := runBenchSession(ctx, &c.connectionFlags, c.slowCallFlags, c.ProcessCount, func(session *benchSession) (err error) {
		search.RunStep = session.runMix
		if c.ProcessCount > 1 {
			pool, err := startWorkerPool(ctx, session, c.ProcessCount)
			if err != nil {
				return err
			}
			defer pool.stopWorkers()
			search.RunStep = pool.runMix
		}
		if c.FindRate {
			result, err = search.FindRate(ctx, config)
		} else {
			result, err = search.RunStep(ctx, config)
		}
		return err
	})
	if errors.Is(err, workload.ErrNoRate) {
		return negativeAnswerError{err}
	}
	if result == nil {
		return err
	}
	if c.ResultFile != "" {
		content, encodeErr := result.Encode()
		err = errors.Join(err, encodeErr, os.WriteFile(c.ResultFile, content, 0o644))
	}
	return errors.Join(reportResult(c.outputFlags, result), err)
}

func (c *benchWalletCommand) checkConfig(config workload.Config) error {
	switch {
	case c.FindRate && c.InstanceCount > 1:
		return fmt.Errorf("--find-rate has --instance-count %d: instances cannot search together, so use --process-count",
			c.InstanceCount)
	case c.MaxTransferP99 <= 0 || c.MaxReadP99 <= 0:
		return fmt.Errorf("--max-transfer-p99 is %s and --max-read-p99 is %s: expected positive durations",
			c.MaxTransferP99, c.MaxReadP99)
	}
	if err := config.Validate(); err != nil {
		return err
	}
	_, err := config.Divide(c.ProcessCount)
	return err
}
