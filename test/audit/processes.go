package audit

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"strings"
	"time"

	"github.com/perkv/perkv/internal/localcluster"
)

const meanServiceLifetime = 15 * time.Second

// startService runs a gateway or a TiKV front end until ctx ends, and returns its address. It kills and restarts the
// process at random times, which abandons that coordinator's locks and loses its replies.
func (a *Audit) startService(ctx context.Context, role string, random *rand.Rand) (string, error) {
	ports, err := localcluster.ReservePorts(1)
	if err != nil {
		return "", err
	}
	address := localcluster.FormatAddress(ports.BasePort)
	a.tasks.Go(func() {
		defer ports.Release()
		for ctx.Err() == nil {
			lifetime := time.Duration((0.5 + random.Float64()) * float64(meanServiceLifetime))
			processContext, cancel := context.WithTimeout(ctx, lifetime)
			_, err := a.runCommand(processContext, role, "--listen", address, "--endpoints", a.endpointList)
			if processContext.Err() != nil {
				a.incrementCount("faults." + role + "_kills")
			} else if message := fmt.Sprint(err); strings.Contains(message, "\ngoroutine ") {
				a.recordFailure(message)
			} else {
				time.Sleep(100 * time.Millisecond) // The cluster is unreachable, or the port is in use.
			}
			cancel()
		}
	})
	return address, nil
}

func (a *Audit) runCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	var log bytes.Buffer
	command := exec.CommandContext(ctx, a.config.Executable, arguments...)
	command.Stderr = &log
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("perkv %s: %w\n%s", arguments[0], err, log.Bytes()[max(log.Len()-1<<16, 0):])
	}
	return output, nil
}
