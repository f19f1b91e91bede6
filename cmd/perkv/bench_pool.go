package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/perkv/perkv/internal/workload"
)

const (
	// workerStartDelay is the time in which every worker receives the start time.
	workerStartDelay = 100 * time.Millisecond
	// workerExitTimeout is the time in which a worker releases its holds on garbage collection, before it is killed.
	workerExitTimeout = 5 * time.Second
)

// workerPool runs the mix in child processes. They keep their connections and routes from one run to the next.
type workerPool struct {
	session     *benchSession
	encoders    []*json.Encoder
	events      chan workerEvent
	cancel      context.CancelFunc
	exitedCount int
}

// workerEvent is a worker's message, or the report of its exit, which is its last event.
type workerEvent struct {
	workerMessage
	index, pid int
	hasExited  bool
}

func (e workerEvent) getError() error {
	return fmt.Errorf("benchmark process %d (pid %d): %s", e.index, e.pid, e.Error)
}

func startWorkerPool(ctx context.Context, session *benchSession, processCount int) (*workerPool, error) {
	path, err := os.Executable()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	pool := &workerPool{session: session, events: make(chan workerEvent), cancel: cancel}
	for index := range processCount {
		if err := pool.startWorker(ctx, path, workerSetup{*session.flags, session.slowCalls, processCount}); err != nil {
			pool.stopWorkers()
			return nil, fmt.Errorf("start benchmark process %d: %w", index, err)
		}
	}
	return pool, nil
}

func (p *workerPool) startWorker(ctx context.Context, path string, setup workerSetup) error {
	command := exec.CommandContext(ctx, path, "bench", "worker")
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return err
	}
	command.Stderr, command.Cancel, command.WaitDelay = os.Stderr, input.Close, workerExitTimeout
	// Ctrl-C then reaches only the parent, which reports it once.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := command.Start(); err != nil {
		return err
	}
	index := len(p.encoders)
	p.encoders = append(p.encoders, json.NewEncoder(input))
	go p.forwardEvents(index, command, output)
	p.sendInput(index, setup)
	return nil
}

func (p *workerPool) sendInput(index int, value any) {
	_ = p.encoders[index].Encode(value) // It fails only if the worker has exited, which is an event.
}

func (p *workerPool) forwardEvents(index int, command *exec.Cmd, output io.Reader) {
	for decoder := json.NewDecoder(output); ; {
		event := workerEvent{index: index, pid: command.Process.Pid}
		if decoder.Decode(&event.workerMessage) != nil {
			_ = command.Wait() // ProcessState has the cause.
			event.hasExited, event.Error = true, "exited before the end of the run: "+command.ProcessState.String()
		}
		if p.events <- event; event.hasExited {
			return
		}
	}
}

// receiveEvent returns the next event of any worker.
func (p *workerPool) receiveEvent() workerEvent {
	event := <-p.events
	if event.hasExited {
		p.exitedCount++
	}
	return event
}

// stopWorkers returns when every worker has exited.
func (p *workerPool) stopWorkers() {
	p.cancel()
	for p.exitedCount < len(p.encoders) {
		p.receiveEvent()
	}
}

// runMix loads the data set, and then runs one share of config in each worker. The end of ctx makes the workers exit.
func (p *workerPool) runMix(ctx context.Context, config workload.Config) (*workload.Result, error) {
	httpAddresses, err := p.session.inspectCluster(ctx, &config)
	if err != nil {
		return nil, err
	}
	if err := workload.LoadDataset(ctx, p.session.Client, config); err != nil {
		return nil, err
	}
	shares, err := config.Divide(len(p.encoders))
	if err != nil {
		return nil, err
	}
	procCount := (p.session.chooseProcCount(config.Rate) + len(shares) - 1) / len(shares)
	if config.Rate/float64(len(shares)) >= maxSingleProcRate {
		procCount = max(procCount, min(2, p.session.availableProcs))
	}
	for index, share := range shares {
		p.sendInput(index, workerRun{share, httpAddresses, procCount})
	}
	progress := workload.NewProgressMerger(config, len(shares))
	var results []*workload.Result
	var verifyErr error
	for readyCount := 0; len(results) < len(shares); {
		switch event := p.receiveEvent(); {
		case event.IsReady:
			if readyCount++; readyCount == len(shares) {
				p.sendStartTime(config.StartTime)
			}
		case event.Sample != nil:
			progress.AddSample(*event.Sample)
		case event.VerifyCounts != nil:
			progress.AddVerifyProgress(event.index, event.VerifyCounts[0], event.VerifyCounts[1])
		case event.Result != nil:
			result, err := workload.DecodeResult(event.Result)
			if err != nil {
				return nil, err
			}
			if results = append(results, result); event.Error != "" {
				verifyErr = cmp.Or(verifyErr, event.getError())
			}
		default:
			return nil, event.getError()
		}
	}
	merged, err := config.MergeShares(results)
	return merged, errors.Join(err, verifyErr)
}

func (p *workerPool) sendStartTime(earliestTime time.Time) {
	startTime := time.Now().Add(workerStartDelay)
	if earliestTime.After(startTime) {
		startTime = earliestTime
	}
	for index := range p.encoders {
		p.sendInput(index, startTime)
	}
}
