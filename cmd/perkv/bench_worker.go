package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/perkv/perkv/internal/workload"
)

// A worker process exchanges JSON values with its parent over its standard input and output. It reads one workerSetup.
// For each run it then reads a workerRun, reports IsReady, reads the start time, and reports progress and the result.

// workerSetup holds the parent's parsed flags, so a worker parses neither flags nor PERKV_ variables.
type workerSetup struct {
	Connection   connectionFlags
	SlowCalls    slowCallFlags
	ProcessCount int
}

type workerRun struct {
	Config        workload.Config
	HTTPAddresses []string
	ProcCount     int
}

// workerMessage is a worker's output. Result and Error end a run; a run whose verification failed has both.
type workerMessage struct {
	IsReady      bool             `json:",omitempty"`
	Sample       *workload.Sample `json:",omitempty"`
	VerifyCounts *[2]int64        `json:",omitempty"` // The completed and the total count.
	Result       json.RawMessage  `json:",omitempty"`
	Error        string           `json:",omitempty"`
}

// benchWorkerCommand is a child process of `bench wallet --process-count`.
type benchWorkerCommand struct{}

func (benchWorkerCommand) Run(ctx context.Context) error {
	decoder := json.NewDecoder(os.Stdin)
	var setup workerSetup
	if err := decoder.Decode(&setup); err != nil || setup.ProcessCount < 1 {
		return fmt.Errorf("this command is internal to `bench wallet --process-count`: invalid standard input (error %v)", err)
	}
	// The end of the input means that the parent has finished or was killed.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	worker := &benchWorker{inputs: make(chan json.RawMessage, 1), encoder: json.NewEncoder(os.Stdout)}
	go func() {
		defer cancel()
		for {
			var input json.RawMessage
			if decoder.Decode(&input) != nil {
				return
			}
			worker.inputs <- input
		}
	}()
	err := runBenchSession(ctx, &setup.Connection, setup.SlowCalls, setup.ProcessCount, func(session *benchSession) error {
		for {
			if err := worker.serveRun(ctx, session); err != nil {
				return err
			}
		}
	})
	worker.sendMessage(workerMessage{Error: err.Error()})
	return nil
}

type benchWorker struct {
	inputs  chan json.RawMessage
	mutex   sync.Mutex
	encoder *json.Encoder
}

func (w *benchWorker) sendMessage(message workerMessage) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	_ = w.encoder.Encode(message) // It fails only if the parent has exited, which also ends the input.
}

func (w *benchWorker) receiveInput(ctx context.Context, value any) error {
	select {
	case input := <-w.inputs:
		return json.Unmarshal(input, value)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// serveRun returns an error if the run has no result.
func (w *benchWorker) serveRun(ctx context.Context, session *benchSession) error {
	var run workerRun
	if err := w.receiveInput(ctx, &run); err != nil {
		return err
	}
	run.Config.AwaitStartTime = func(ctx context.Context) (startTime time.Time, err error) {
		w.sendMessage(workerMessage{IsReady: true})
		err = w.receiveInput(ctx, &startTime)
		return startTime, err
	}
	run.Config.OnSample = func(sample workload.Sample) { w.sendMessage(workerMessage{Sample: &sample}) }
	run.Config.OnPhaseProgress = func(phase workload.Phase, completedCount, totalCount int64) {
		if phase == workload.PhaseVerify {
			w.sendMessage(workerMessage{VerifyCounts: &[2]int64{completedCount, totalCount}})
		}
	}
	result, runErr := session.runShare(ctx, run.Config, run.HTTPAddresses, run.ProcCount)
	if result == nil || ctx.Err() != nil {
		return cmp.Or(runErr, ctx.Err())
	}
	encoded, err := result.Encode()
	if err != nil {
		return err
	}
	message := workerMessage{Result: encoded}
	if runErr != nil {
		message.Error = runErr.Error()
	}
	w.sendMessage(message)
	return nil
}
