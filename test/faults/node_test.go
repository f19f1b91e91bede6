package faults

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	roleMeta  = "meta"
	roleStore = "store"

	exitTimeout       = time.Minute
	portRetryInterval = 100 * time.Millisecond
	quotedLogSize     = 4 << 10
)

// node is one address and data directory, with at most one process.
type node struct {
	cluster *cluster
	role    string
	name    string
	zone    string
	address string // Advertised. It is the proxy's, if the cluster has proxies.

	mutex   sync.Mutex // Serializes starts and stops.
	process atomic.Pointer[process]

	hasPreviousBinary atomic.Bool // The next start uses -previous-perkv.
}

type process struct {
	*os.Process
	listenAddress  string
	httpAddress    string
	isExitExpected atomic.Bool
	exited         chan struct{}
	exitErr        error // Valid once exited is closed.
}

func (n *node) getDataDirectory() string { return filepath.Join(n.cluster.directory, n.name) }

func (n *node) getLogPath() string { return n.getDataDirectory() + ".log" }

// assignedAddresses has the results of findFreeAddress as keys. The kernel offers a port again until its node binds it.
var assignedAddresses sync.Map

func findFreeAddress() (string, error) {
	for {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return "", err
		}
		address := listener.Addr().String()
		if err := listener.Close(); err != nil {
			return "", err
		}
		if _, isAssigned := assignedAddresses.LoadOrStore(address, true); !isAssigned {
			return address, nil
		}
	}
}

// startProcess does nothing if the node is running. It does not wait until the node serves.
func (n *node) startProcess() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process.Load() != nil || n.cluster.isClosed.Load() {
		return
	}
	if err := n.launchProcess(); err != nil {
		n.cluster.t.Errorf("start %s: %v", n.name, err)
	}
}

func (n *node) launchProcess() (err error) {
	c, p := n.cluster, &process{listenAddress: n.address, exited: make(chan struct{})}
	if p.httpAddress, err = findFreeAddress(); err != nil {
		return err
	}
	if c.network != nil {
		if p.listenAddress, err = findFreeAddress(); err != nil {
			return err
		}
	}
	logFile, err := os.OpenFile(n.getLogPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()
	arguments := []string{
		*executablePath, n.role, "--data-directory", n.getDataDirectory(), "--listen", p.listenAddress,
		"--advertise", n.address, "--http-listen", p.httpAddress, "--join", strings.Join(c.endpoints, ","),
		"--memory-limit", fmt.Sprint(c.config.memoryLimit), "--max-procs", fmt.Sprint(c.config.maxProcs),
	}
	if n.hasPreviousBinary.Load() {
		arguments[0] = *previousExecutablePath
	}
	if n.zone != "" {
		arguments = append(arguments, "--zone", n.zone)
	}
	if cpuLists := strings.Split(c.config.cpuList, "/"); c.config.cpuList != "" {
		cpuList := cpuLists[0]
		if index := slices.Index(c.listStores(), n); index >= 0 && len(cpuLists) > 1 {
			cpuList = cpuLists[1+index%(len(cpuLists)-1)]
		}
		arguments = append([]string{"taskset", "--cpu-list", cpuList}, arguments...)
	}
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr, command.SysProcAttr = logFile, logFile, newProcessAttributes()
	if err := command.Start(); err != nil {
		return err
	}
	p.Process = command.Process
	n.process.Store(p)
	c.tasks.Go(func() { n.watchProcess(p, command) })
	return nil
}

// watchProcess fails the test if the process ends by itself, unless another program took its port.
func (n *node) watchProcess(p *process, command *exec.Cmd) {
	p.exitErr = command.Wait()
	log := n.readLog()
	n.process.Store(nil)
	close(p.exited)
	lastLine := log[bytes.LastIndexByte(bytes.TrimSpace(log), '\n')+1:]
	switch {
	case p.isExitExpected.Load():
	case bytes.Contains(lastLine, []byte("address already in use")):
		time.Sleep(portRetryInterval)
		n.startProcess()
	default:
		offset := max(bytes.LastIndex(log, []byte("\npanic: ")), bytes.LastIndex(log, []byte("\nfatal error: ")))
		if offset < 0 {
			offset = max(len(log)-quotedLogSize, 0)
		}
		quote := log[offset:min(offset+quotedLogSize, len(log))]
		n.cluster.t.Errorf("%s exited by itself (%v):\n%s", n.name, p.exitErr, quote)
	}
}

func (n *node) readLog() []byte {
	log, err := os.ReadFile(n.getLogPath())
	if err != nil {
		n.cluster.t.Error(err)
	}
	return log
}

func (n *node) sendSignal(signal syscall.Signal) {
	if p := n.process.Load(); p != nil {
		_ = p.Signal(signal) // It fails only if the process has exited, which watchProcess reports.
	}
}

// stopProcess sends SIGKILL or SIGTERM and waits for the exit.
func (n *node) stopProcess(signal syscall.Signal) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	p := n.process.Load()
	if p == nil {
		return
	}
	p.isExitExpected.Store(true)
	n.sendSignal(signal)
	select {
	case <-p.exited:
	case <-time.After(exitTimeout):
		n.sendSignal(syscall.SIGQUIT) // Writes the goroutine stacks to the log.
		<-p.exited
	}
	// A process that has not yet installed its handlers ends by the signal itself.
	if p.exitErr != nil && !strings.Contains(p.exitErr.Error(), signal.String()) {
		n.cluster.t.Errorf("%s ended with %q after signal %q: see %s", n.name, p.exitErr, signal, n.getLogPath())
	}
}

// killProcesses sends SIGKILL to all nodes at once, and waits for their exits.
func killProcesses(nodes []*node) {
	var group sync.WaitGroup
	for _, n := range nodes {
		group.Go(func() { n.stopProcess(syscall.SIGKILL) })
	}
	group.Wait()
}

func startProcesses(nodes []*node) {
	for _, n := range nodes {
		n.startProcess()
	}
}
