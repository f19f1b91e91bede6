package workload

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perkv/perkv/client"

	"github.com/perkv/perkv/internal/retry"
)

// runner is the state of one run.
type runner struct {
	config          Config
	database        database
	executeTransfer transferAPI
	initialBalance  int64
	historyDepth    int64
	generator       generator
	history         *history
	recent          recentTransfers
	recorder        *recorder
	violations      messageLog
	failures        messageLog
	isAuditing      atomic.Bool // Admits one auditBalance at a time.

	declinedCount, crashedCount, reportCount, reportWalletCount atomic.Int64

	unknownMutex   sync.Mutex
	unknownCommits []unknownCommit
}

// unknownCommit is a transfer whose outcome is resolved at the end of the run.
type unknownCommit struct {
	sequence uint64
	err      error
}

// Run loads the wallets that are absent, runs the mix and verifies the ledgers. A wrong answer is counted in the
// result and is not an error. If the verification cannot finish, Run returns the result so far with the error.
func Run(ctx context.Context, database *client.Client, config Config) (*Result, error) {
	return runOnDatabase(ctx, clientDatabase{database}, config)
}

func runOnDatabase(ctx context.Context, database database, config Config) (*Result, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	config = config.applyDefaults()
	executeTransfer, err := selectTransferAPI(config.API)
	if err != nil {
		return nil, err
	}
	record, err := prepareDataset(ctx, database, config)
	if err != nil {
		return nil, fmt.Errorf("load wallets: %w", err)
	}
	r := &runner{
		config: config, database: database, executeTransfer: executeTransfer, initialBalance: record.InitialBalance,
		generator: newGenerator(config, record.RunCount), history: newHistory(record.RunCount),
		recorder: newRecorder(config.Warmup, config.Duration), historyDepth: record.HistoryDepth,
	}
	if err := r.waitForStart(ctx); err != nil {
		return nil, err
	}
	measurement := r.runMix(ctx)
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if err = r.verifyLedgers(ctx); err != nil {
		err = fmt.Errorf("verify ledgers: %w", err)
	}
	return r.buildResult(measurement), err
}

// waitForStart sets the recorder's start time and sleeps until then. Processes with the same start time therefore measure
// the same interval, however late each of them wakes.
func (r *runner) waitForStart(ctx context.Context) (err error) {
	startTime := r.config.StartTime
	if r.config.AwaitStartTime != nil {
		startTime, err = r.config.AwaitStartTime(ctx)
		if err != nil {
			return err
		}
	}
	now := time.Now()
	delay := max(startTime.Sub(now), 0)
	r.recorder.startTime = now.Add(delay)
	if retry.Sleep(ctx, delay) != nil {
		return ctx.Err()
	}
	return nil
}

// runMix returns when every operation and the last report have ended.
func (r *runner) runMix(ctx context.Context) *measurement {
	m := &measurement{}
	var group sync.WaitGroup
	group.Go(func() { m.timeline = r.recorder.sampleTimeline(ctx, r.config.OnSample) })
	group.Go(func() { r.measureCosts(ctx, m) })
	if r.config.InstanceIndex == 0 {
		group.Go(func() { r.runReports(ctx) })
	}
	if r.config.Rate == 0 {
		for index := range r.config.Concurrency {
			group.Go(func() { r.runClosedLoopClient(ctx, index) })
		}
	} else {
		group.Go(func() { r.runOpenLoop(ctx, r.config.Rate, r.config.Concurrency, (*worker).runTransfer) })
		group.Go(func() { r.runOpenLoop(ctx, r.config.Rate*readsPerTransfer, 4*r.config.Concurrency, (*worker).runRead) })
	}
	group.Wait()
	return m
}

// runTransfer executes the next transfer and records its outcome.
func (w *worker) runTransfer(arrival time.Duration) error {
	ctx, err := w.getContext(arrival)
	if err != nil {
		w.recordOperation(operationTransfer, arrival, err)
		return err
	}
	r, t := w.runner, &w.transfer
	*t = r.getTransfer(r.history.allocateSequence())
	result, err := r.commitTransfer(ctx, t)
	switch {
	case err == nil:
		r.history.setFlags(t.sequence, flagCommitted)
		r.recent.addAcknowledgement(acknowledgement{*t, result})
	case errors.Is(err, client.ErrCommitUnknown):
		r.unknownMutex.Lock()
		r.unknownCommits = append(r.unknownCommits, unknownCommit{t.sequence, err})
		r.unknownMutex.Unlock()
		if t.crashPoint != 0 && ctx.Err() == nil {
			r.crashedCount.Add(1)
			return nil
		}
	case errors.Is(err, errInsufficientFunds):
		r.declinedCount.Add(1)
		return nil
	case errors.Is(err, errInvalidBalance):
		r.violations.addMessage("transfer %016x: %v", t.id, err)
	case errors.Is(err, client.ErrKeyExists):
		r.violations.addMessage("transfer %016x has a ledger entry, although each of its attempts was aborted", t.id)
	}
	kind := operationTransfer
	if t.payeeID == busiestMerchantID && r.config.Skew != SkewUniform {
		kind = operationMerchantTransfer
	}
	w.recordOperation(kind, arrival, err)
	return err
}

func (r *runner) getTransfer(sequence uint64) transfer {
	return r.generator.generateTransfer(sequence, r.history.getTransferID(sequence))
}

const maxMessageCount = 20

// messageLog counts events and keeps the messages of the first few. It is safe for concurrent use.
type messageLog struct {
	count    atomic.Int64
	mutex    sync.Mutex
	messages []string
}

func (l *messageLog) addMessage(format string, arguments ...any) {
	if l.count.Add(1) > maxMessageCount {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.messages = append(l.messages, fmt.Sprintf(format, arguments...))
}
