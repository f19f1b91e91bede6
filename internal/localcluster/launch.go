package localcluster

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"

	"github.com/perkv/perkv/internal/datadir"
	"github.com/perkv/perkv/internal/process"
)

// ensureRunning updates node.PID. It fails if the process that this call started for node has exited.
func (s *starter) ensureRunning(node *Node) (err error) {
	if node.PID, err = process.FindPIDFileHolder(node.PIDFile); err != nil || node.PID != 0 || node.IsRemoved {
		return err
	}
	launched := s.launches[node]
	if launched == nil {
		return s.launchNode(node)
	}
	select {
	case <-launched.exited:
	default:
		return nil
	}
	state := launched.command.ProcessState
	if node.IsRemoved = state.ExitCode() == ExitCodeRemoved; node.IsRemoved {
		node.RemovedToken = datadir.ReadRegistrationToken(node.DataDirectory)
		return nil
	}
	return fmt.Errorf("%s stopped (%s): %s", node.Name, state, quoteLog(node.LogFile, launched.logOffset))
}

func (s *starter) launchNode(node *Node) error {
	logFile, err := os.OpenFile(node.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()
	launched := &launch{command: exec.Command(node.Command[0], node.Command[1:]...), exited: make(chan struct{})}
	if launched.logOffset, err = logFile.Seek(0, io.SeekEnd); err != nil {
		return err
	}
	command := launched.command
	command.Dir, command.Stdout, command.Stderr = s.cluster.Directory, logFile, logFile
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	// The recorded command alone configures a node.
	command.Env = slices.DeleteFunc(os.Environ(), func(entry string) bool { return strings.HasPrefix(entry, "PERKV_") })
	if err := command.Start(); err != nil {
		return fmt.Errorf("start %s: %w", node.Name, err)
	}
	s.launches[node] = launched
	go func() {
		_ = command.Wait() // ProcessState holds the outcome.
		close(launched.exited)
	}()
	return nil
}

// quoteLog returns the cause of an exit from the part of a log after offset: a panic, an error or the last lines.
func quoteLog(path string, offset int64) string {
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	content, err := io.ReadAll(io.NewSectionReader(file, offset, 64<<20))
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	for _, line := range lines {
		if message, isError := strings.CutPrefix(line, "perkv: "); isError {
			return message
		} else if strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "fatal error: ") {
			return line[:min(len(line), quotedPanicLineSize)]
		}
	}
	return strings.Join(lines[max(len(lines)-quotedLogLineCount, 0):], "\n")
}
