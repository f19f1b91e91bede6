package localcluster

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/perkv/perkv/internal/process"
)

const (
	// terminateTimeout outlasts the 5 s in which a store finishes its work. A node is as safe after SIGKILL.
	terminateTimeout = 6 * time.Second
	killTimeout      = 30 * time.Second
	reapTimeout      = 200 * time.Millisecond
	exitPollInterval = 5 * time.Millisecond
)

// Stop stops the nodes and services of the cluster in directory, paused ones included, and returns how many nodes were
// running.
func Stop(directory string) (stoppedCount int, err error) {
	cluster, err := Load(directory)
	if err != nil {
		return 0, err
	}
	lock, err := lockDirectory(directory)
	if err != nil {
		return 0, err
	}
	defer lock.Close()
	servicePIDs, serviceErr := signalNodes(cluster.Services, syscall.SIGTERM, syscall.SIGCONT)
	nodePIDs, err := signalNodes(cluster.Nodes, syscall.SIGTERM, syscall.SIGCONT)
	if err = errors.Join(err, serviceErr); err != nil {
		return 0, err
	}
	if !waitForExit(cluster.ListProcesses(), terminateTimeout) {
		err = KillNodes(cluster.ListProcesses()...)
	}
	pids := slices.Concat(nodePIDs, servicePIDs)
	// A process releases its lock slightly before its ports, and stays visible until its parent reaps it.
	pollUntil(reapTimeout, func() bool {
		return !slices.ContainsFunc(pids, func(pid int) bool { return syscall.Kill(pid, 0) == nil })
	})
	return len(nodePIDs), err
}

// KillNodes sends SIGKILL to those of nodes that are running and waits for them to exit.
func KillNodes(nodes ...*Node) error {
	pids, err := signalNodes(nodes, syscall.SIGKILL)
	if err == nil && !waitForExit(nodes, killTimeout) {
		err = fmt.Errorf("not all of the processes %v have exited %s after SIGKILL", pids, killTimeout)
	}
	return err
}

// signalNodes returns the pids of the nodes that were running. A failure on one node does not spare the others.
func signalNodes(nodes []*Node, signals ...syscall.Signal) (pids []int, err error) {
	for _, node := range nodes {
		pid, findErr := process.FindPIDFileHolder(node.PIDFile)
		if err = errors.Join(err, findErr); pid == 0 {
			continue
		}
		pids = append(pids, pid)
		for _, signal := range signals {
			if killErr := syscall.Kill(pid, signal); killErr != nil && !errors.Is(killErr, syscall.ESRCH) {
				err = errors.Join(err, fmt.Errorf("signal %s (process %d): %w", node.Name, pid, killErr))
			}
		}
	}
	return pids, err
}

func waitForExit(nodes []*Node, timeout time.Duration) bool {
	return pollUntil(timeout, func() bool {
		pids, err := signalNodes(nodes)
		return err == nil && len(pids) == 0
	})
}

func pollUntil(timeout time.Duration, isDone func() bool) bool {
	for deadline := time.Now().Add(timeout); !isDone(); time.Sleep(exitPollInterval) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}
