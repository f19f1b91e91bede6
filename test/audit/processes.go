package audit

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"github.com/perkv/perkv/internal/localcluster"
)

const (
	meanServiceLifetime = 15 * time.Second
	// tikvRequestTimeout ends a request in the front end before its caller's timeout, so that client-go repeats it.
	tikvRequestTimeout = callTimeout / 4
)

// startService runs a gateway or a TiKV front end until ctx ends, and returns its address. Its kills abandon that coordinator's locks
// and lose its replies.
func (a *Audit) startService(ctx context.Context, arguments ...string) (string, error) {
	ports, err := localcluster.ReservePorts(1)
	if err != nil {
		return "", err
	}
	address := localcluster.FormatAddress(ports.BasePort)
	a.tasks.Go(func() {
		defer ports.Release()
		a.runWithKills(ctx, append(arguments, "--listen", address, "--endpoints", a.endpointList)...)
	})
	return address, nil
}

// runWithKills runs a command, and kills and restarts it at random times. When ctx ends it sends SIGKILL, or SIGTERM to a backup, and
// reports whether that process exited with 0.
func (a *Audit) runWithKills(ctx context.Context, arguments ...string) (isSuccess bool) {
	for ctx.Err() == nil {
		processContext, cancel := context.WithTimeout(ctx, meanServiceLifetime/2+rand.N(meanServiceLifetime))
		command := exec.CommandContext(processContext, a.config.Executable, arguments...)
		command.Cancel = func() error {
			if ctx.Err() != nil && arguments[0] == "backup" {
				return command.Process.Signal(syscall.SIGTERM)
			}
			return command.Process.Kill()
		}
		_, err := collectOutput(command)
		isSuccess = ctx.Err() != nil && command.ProcessState != nil && command.ProcessState.Success()
		if message := fmt.Sprint(err); strings.Contains(message, "\ngoroutine ") {
			a.recordFailure(message)
		} else if errors.Is(processContext.Err(), context.DeadlineExceeded) {
			a.incrementCount("faults." + arguments[0] + "_kills")
		} else if ctx.Err() == nil {
			time.Sleep(100 * time.Millisecond) // The cluster is unreachable, or the port is in use.
		}
		cancel()
	}
	return isSuccess
}

func (a *Audit) runCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	return collectOutput(exec.CommandContext(ctx, a.config.Executable, arguments...))
}

func (a *Audit) runJSONCommand(ctx context.Context, result any, arguments ...string) error {
	output, err := a.runCommand(ctx, append(arguments, "--json")...)
	if err != nil {
		return err
	}
	return json.Unmarshal(output, result)
}

// collectOutput runs command and returns its standard output. The error includes the end of its standard error.
func collectOutput(command *exec.Cmd) ([]byte, error) {
	var log bytes.Buffer
	command.Stderr = &log
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("perkv %s: %w\n%s", command.Args[1], err, log.Bytes()[max(log.Len()-1<<16, 0):])
	}
	return output, nil
}
