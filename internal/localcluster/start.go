package localcluster

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/datadir"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/nodehttp"
	"github.com/perkv/perkv/internal/process"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/security"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	probeKey             = "\x00perkv/start-probe"
	probeTimeout         = 3 * time.Second
	directoryLockTimeout = 5 * time.Second
	exitReportDelay      = 100 * time.Millisecond
	quotedLogLineCount   = 3
	quotedPanicLineSize  = 500
)

// starter is the state of one call of Start.
type starter struct {
	cluster   *Cluster
	tlsConfig *tls.Config
	http      *nodehttp.Client
	launches  map[*Node]*launch
}

// launch is a process that this call started.
type launch struct {
	command   *exec.Cmd
	logOffset int64
	exited    chan struct{}
}

// Start creates the cluster in options.Directory, or starts the nodes of the existing one that are down. It returns
// the cluster and the nodes that it started once every node is healthy and a write and a read have succeeded.
// On failure it stops the processes that it started, and deletes the files of a cluster that it was creating. A timeout
// leaves the processes of an existing cluster running, because its repair needs them.
func Start(ctx context.Context, options Options) (cluster *Cluster, startedNodes []*Node, err error) {
	if err := options.validateValues(); err != nil {
		return nil, nil, err
	}
	if options.Directory, err = filepath.Abs(options.Directory); err != nil {
		return nil, nil, err
	}
	if err := os.MkdirAll(options.Directory, 0o755); err != nil {
		return nil, nil, err
	}
	lock, err := lockDirectory(options.Directory)
	if err != nil {
		return nil, nil, err
	}
	defer lock.Close()
	cluster, err = Load(options.Directory)
	isNew := errors.Is(err, fs.ErrNotExist)
	if isNew && options.BasePort == 0 {
		ports, err := ReservePorts(2*(options.MetaCount+options.StoreCount) + len(options.ServiceRoles))
		if err != nil {
			return nil, nil, err
		}
		defer ports.Release() // By then the processes listen.
		options.BasePort = ports.BasePort
	}
	if isNew {
		cluster, err = planCluster(options)
	}
	if err == nil {
		err = cluster.planServices(options)
	}
	if err != nil {
		return nil, nil, err
	}
	s := &starter{cluster: cluster, launches: map[*Node]*launch{}}
	if err := s.startCluster(ctx, options); err != nil {
		if !isNew && errors.Is(ctx.Err(), context.DeadlineExceeded) {
			return nil, nil, errors.Join(err, cluster.saveManifest(), fmt.Errorf("the nodes keep running: follow the advice of "+
				"`perkv status --endpoints %s` and repeat this command, or run `perkv cluster stop`", strings.Join(cluster.Endpoints, ",")))
		}
		return nil, nil, errors.Join(err, s.undoStart(isNew))
	}
	for _, node := range cluster.ListProcesses() {
		if s.launches[node] != nil && !node.IsRemoved {
			startedNodes = append(startedNodes, node)
		}
	}
	return cluster, startedNodes, nil
}

// lockDirectory excludes other calls of Start and Stop.
func lockDirectory(directory string) (*os.File, error) {
	return process.LockPIDFile(filepath.Join(directory, "cluster.lock"), directoryLockTimeout)
}

func (s *starter) startCluster(ctx context.Context, options Options) (err error) {
	if s.cluster.CertsDirectory != "" {
		if s.tlsConfig, err = security.LoadClientConfig(s.cluster.CertsDirectory, security.RoleNone); err != nil {
			return err
		}
	}
	s.http = nodehttp.NewClient(s.tlsConfig)
	executable, err := preserveExecutable(options.Executable, options.Directory)
	if err != nil {
		return err
	}
	for _, node := range s.cluster.ListProcesses() {
		node.Command[0] = executable
		if node.RemovedToken == 0 || node.RemovedToken != datadir.ReadRegistrationToken(node.DataDirectory) {
			node.IsRemoved, node.RemovedToken = false, 0 // Its exit code decides again.
		}
	}
	// The manifest precedes the processes, so that Stop finds them if this process is killed.
	if err := s.cluster.saveManifest(); err != nil {
		return err
	}
	if s.cluster.ClusterID == "" {
		if err := s.initCluster(ctx, cmp.Or(s.cluster.InitialSettings, options.Settings)); err != nil {
			return err
		}
	}
	s.launchOptionalServices()
	err = s.waitForNodes(ctx, s.cluster.Nodes, func() error {
		if err := s.probeCluster(ctx); err != nil {
			return fmt.Errorf("probe the cluster (logs are in %s): %w", s.cluster.Directory, err)
		}
		return nil
	})
	if err == nil {
		err = s.waitForServices(ctx)
	}
	if err != nil {
		return err
	}
	return s.cluster.saveManifest()
}

func (s *starter) initCluster(ctx context.Context, settings *pb.ClusterSettings) error {
	metaNodes := slices.DeleteFunc(slices.Clone(s.cluster.Nodes), func(node *Node) bool { return node.Role != RoleMeta })
	if err := s.waitForNodes(ctx, metaNodes, nil); err != nil {
		return err
	}
	created, err := admin.InitCluster(ctx, s.cluster.Endpoints, s.tlsConfig, settings)
	if kv.HasCode(err, pb.Code_CODE_KEY_EXISTS) { // An earlier start was killed; probeCluster records the id.
		return nil
	} else if err != nil {
		time.Sleep(exitReportDelay) // A member that exits breaks its connections first, and its log has the cause.
		return cmp.Or(s.ensureAllRunning(metaNodes), fmt.Errorf("initialize the cluster: %w", err))
	}
	s.cluster.ClusterID = admin.FormatClusterID(created.ClusterId)
	return s.cluster.saveManifest()
}

// waitForNodes starts each node that is down, at most once, and waits until all of them answer on their HTTP address.
// If probe is not nil, they must also be healthy and probe must succeed.
// It looks for down nodes in every round, because a process that was just killed keeps its lock for a moment.
func (s *starter) waitForNodes(ctx context.Context, nodes []*Node, probe func() error) error {
	var fatalErr error
	err := retry.WaitUntil(ctx, func() error {
		if fatalErr = s.ensureAllRunning(nodes); fatalErr != nil {
			return nil
		}
		for _, node := range nodes {
			if err := s.checkNode(ctx, node, probe != nil); err != nil {
				return fmt.Errorf("%s is not ready (see %s): %w", node.Name, node.LogFile, err)
			}
		}
		if probe == nil {
			return nil
		}
		return probe()
	})
	return errors.Join(err, fatalErr)
}

func (s *starter) ensureAllRunning(nodes []*Node) error {
	for _, node := range nodes {
		if err := s.ensureRunning(node); err != nil {
			return err
		}
	}
	return nil
}

func (s *starter) checkNode(ctx context.Context, node *Node, requireHealthy bool) error {
	if node.IsRemoved {
		return nil
	}
	health, err := s.http.FetchHealth(ctx, node.HTTPAddress)
	switch {
	case err != nil:
		return err
	case health.PID != node.PID:
		return fmt.Errorf("process %d answers on %s: expected process %d", health.PID, node.HTTPAddress, node.PID)
	case requireHealthy && !health.IsHealthy:
		return errors.New(health.Reason)
	}
	return nil
}

// probeCluster checks the status, then commits a transaction that reads a key, locks another and leaves no value. A standby, and a
// cluster with an unfinished restore, may refuse every request but that read.
func (s *starter) probeCluster(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	session, err := admin.OpenSession(ctx, s.cluster.Endpoints, s.tlsConfig)
	if err != nil {
		return err
	}
	defer session.Close()
	status, err := session.GetStatus(ctx)
	if err != nil {
		return err
	}
	if !status.IsDirectoryComplete || status.UnavailableRangeCount > 0 {
		return fmt.Errorf("not every range has a leader: %s", strings.Join(status.Problems, "; "))
	}
	for _, node := range s.cluster.Nodes {
		member, err := admin.FindCurrentNode(status.ListNodes(), node.Address)
		if !node.IsRemoved && !member.IsLive {
			return errors.Join(fmt.Errorf("the meta leader has not heard from %s", node.Name), err)
		}
		node.NodeID = member.NodeID
	}
	if s.cluster.ClusterID = status.ClusterID; status.SuccessorClusterID != "" {
		return nil // A promotion has made the cluster read-only.
	}
	_, err = session.Client.RunTransaction(ctx, func(transaction *client.Transaction) error {
		if _, isRestoring, err := transaction.GetValue(ctx, []byte(kv.RestoreMarkerKey)); err != nil || isRestoring {
			return err
		}
		return transaction.LockKey([]byte(probeKey))
	})
	return err
}

// undoStart keeps the logs, to which the error may refer.
func (s *starter) undoStart(isNew bool) (err error) {
	for _, launched := range s.launches {
		_ = launched.command.Process.Kill() // It fails only if the process has exited.
	}
	for _, launched := range s.launches {
		<-launched.exited
	}
	if !isNew {
		return nil
	}
	for _, node := range s.cluster.ListProcesses() {
		err = errors.Join(err, os.RemoveAll(node.DataDirectory), os.RemoveAll(node.PIDFile))
	}
	return errors.Join(err, os.RemoveAll(s.cluster.getManifestPath()))
}
