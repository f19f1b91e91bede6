// Package localcluster runs a cluster as detached processes on 127.0.0.1, with all of its files in one directory.
//
// Every node holds a lock on its pid file while it runs. That lock, never the pid in cluster.json, decides whether a
// node is up and which process gets a signal, so a node may be killed and rerun from its recorded command at any time.
package localcluster

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/fsutil"
	"github.com/perkv/perkv/internal/process"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// The values of Node.Role, which are also the names of the commands.
const (
	RoleMeta  = "meta"
	RoleStore = "store"
)

const (
	// ExitCodeRemoved is the exit code of a node that is no longer a member of its cluster.
	ExitCodeRemoved = 3

	manifestName    = "cluster.json"
	formatVersion   = 1
	maxNodeCount    = 256
	metaMemoryLimit = 1 << 30
	minMemoryLimit  = 128 << 20
)

// Options describes a cluster. For an existing one, only Directory, Executable and ServiceRoles apply.
type Options struct {
	Directory             string
	Executable            string // The perkv binary.
	MetaCount, StoreCount int
	BasePort              int // The first of two ports for each node. 0 selects free ports.
	Settings              *pb.ClusterSettings
	CertsDirectory        string
	StoreMemoryLimit      int64    // 0 divides half of the machine's memory among the stores.
	MetaMaxProcs          int      // 0 selects 2 to 4, depending on the core count.
	StoreMaxProcs         int      // 0 selects about an equal share of the cores.
	ServiceRoles          []string // Services to add if the cluster lacks them.
}

// Cluster is the content of cluster.json.
type Cluster struct {
	FormatVersion  int      `json:"format_version"`
	ClusterID      string   `json:"cluster_id"` // Empty until the cluster is initialized.
	Directory      string   `json:"directory"`
	CertsDirectory string   `json:"certs_directory,omitempty"`
	Endpoints      []string `json:"endpoints"`
	Nodes          []*Node  `json:"nodes"`

	// InitialSettings are those of the first start, which may be killed before it initializes the cluster.
	InitialSettings *pb.ClusterSettings `json:"initial_settings,omitempty"`

	// Services are not members of the cluster, so they are not in Nodes.
	Services       []*Node  `json:"services,omitempty"`
	GatewayAddress string   `json:"gateway_address,omitempty"`
	TiKVEndpoints  []string `json:"tikv_endpoints,omitempty"`
}

// Node is one process.
type Node struct {
	Name          string   `json:"name"`
	NodeID        uint32   `json:"node_id,omitempty"` // The id in the status, as of the last start. A service has none.
	Role          string   `json:"role"`
	Address       string   `json:"address"`
	HTTPAddress   string   `json:"http_address"`
	PID           int      `json:"pid"` // As of the last start.
	DataDirectory string   `json:"data_directory"`
	LogFile       string   `json:"log_file"`
	PIDFile       string   `json:"pid_file"`
	Command       []string `json:"command"`
	IsRemoved     bool     `json:"is_removed,omitempty"`           // It is not started until its directory is emptied.
	RemovedToken  uint64   `json:"removed_token,omitempty,string"` // The registration token of that directory.
	StartError    string   `json:"start_error,omitempty"`          // Why an optional service did not start.
}

// Load reads the cluster in directory. The error wraps fs.ErrNotExist if there is none.
func Load(directory string) (*Cluster, error) {
	path := filepath.Join(directory, manifestName)
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("directory %s holds no cluster: %w", directory, err)
	}
	cluster := &Cluster{}
	if err := json.Unmarshal(content, cluster); err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	if cluster.FormatVersion != formatVersion {
		return nil, fmt.Errorf("%s has format_version %d: expected %d", path, cluster.FormatVersion, formatVersion)
	}
	if len(cluster.Nodes) == 0 {
		return nil, fmt.Errorf("%s lists no nodes", path)
	}
	for index, node := range cluster.ListProcesses() {
		if node == nil || len(node.Command) == 0 || node.PIDFile == "" {
			return nil, fmt.Errorf("%s: node %d lacks command or pid_file", path, index)
		}
	}
	// A copy would otherwise control the processes of the original.
	actual, _ := os.Stat(directory)
	if recorded, _ := os.Stat(cluster.Directory); !os.SameFile(actual, recorded) {
		return nil, fmt.Errorf("%s describes the cluster in %s: move the directory back, or update the paths in the file",
			path, cluster.Directory)
	}
	return cluster, nil
}

// GetDashboardURL returns the URL of the dashboard on the first meta member.
func (c *Cluster) GetDashboardURL() string {
	index := slices.IndexFunc(c.Nodes, func(node *Node) bool { return node.Role == RoleMeta && !node.IsRemoved })
	scheme := "http://"
	if c.CertsDirectory != "" {
		scheme = "https://"
	}
	return scheme + c.Nodes[max(index, 0)].HTTPAddress + "/"
}

func (c *Cluster) getManifestPath() string { return filepath.Join(c.Directory, manifestName) }

func (c *Cluster) saveManifest() error {
	content, err := json.MarshalIndent(c, "", "  ")
	if err != nil {
		return err
	}
	return replaceFile(c.getManifestPath(), append(content, '\n'), 0o644)
}

// replaceFile writes path atomically and durably.
func replaceFile(path string, content []byte, mode fs.FileMode) error {
	file, err := os.OpenFile(path+".tmp", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, mode)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(path+".tmp", path); err != nil {
		return err
	}
	return fsutil.SyncDirectory(vfs.Default, filepath.Dir(path))
}

func (o Options) validateValues() error {
	nodeCount, replicaCount := o.MetaCount+o.StoreCount, int(o.Settings.GetReplicaCount())
	switch {
	case o.MetaCount != 1 && o.MetaCount != 3 && o.MetaCount != 5:
		return fmt.Errorf("--meta-count is %d: expected 1, 3 or 5", o.MetaCount)
	case o.StoreCount < 1 || o.StoreCount > maxNodeCount:
		return fmt.Errorf("--store-count is %d: expected 1 to %d", o.StoreCount, maxNodeCount)
	case replicaCount > o.StoreCount:
		return fmt.Errorf("--replica-count is %d: expected at most --store-count, %d", replicaCount, o.StoreCount)
	case o.BasePort < 0 || o.BasePort > 65536-2*nodeCount:
		return fmt.Errorf("--base-port is %d: expected 0 (free ports) to %d", o.BasePort, 65536-2*nodeCount)
	}
	return nil
}

// planCluster lays out a new cluster: the meta ports come first, then the store ports, then the HTTP ports.
func planCluster(options Options) (*Cluster, error) {
	nodeCount := options.MetaCount + options.StoreCount
	addresses, err := findFreeAddresses(options.BasePort, 2*nodeCount)
	if err != nil {
		return nil, err
	}
	memorySize, err := process.GetMemorySize()
	if err != nil {
		return nil, err
	}
	cluster := &Cluster{
		FormatVersion: formatVersion, Directory: options.Directory, CertsDirectory: options.CertsDirectory,
		Endpoints: addresses[:options.MetaCount], InitialSettings: options.Settings,
	}
	coreCount := runtime.GOMAXPROCS(0)
	for index := range nodeCount {
		role, number := RoleMeta, index+1
		memoryLimit := max(min(memorySize/16, metaMemoryLimit), minMemoryLimit)
		maxProcs := cmp.Or(options.MetaMaxProcs, max(min(coreCount/8, options.StoreCount/8, 4), 2))
		if index >= options.MetaCount {
			role, number = RoleStore, number-options.MetaCount
			// Threads beyond a store's share of the cores only spin and migrate. A large machine also runs the clients.
			share := coreCount / options.StoreCount
			maxProcs = cmp.Or(options.StoreMaxProcs, max(min(share+1, 3*share/4+2), 2))
			memoryLimit = cmp.Or(options.StoreMemoryLimit, max(memorySize/2/int64(options.StoreCount), minMemoryLimit))
		}
		name := role + "-" + strconv.Itoa(number)
		path := filepath.Join(options.Directory, name)
		if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("%s is in use, but %s is absent: choose another --directory", path, manifestName)
		}
		node := &Node{
			Name: name, Role: role, Address: addresses[index], HTTPAddress: addresses[nodeCount+index],
			DataDirectory: path, LogFile: path + ".log", PIDFile: path + ".pid",
		}
		node.Command = []string{
			options.Executable, role, "--data-directory", node.DataDirectory, "--listen", node.Address,
			"--http-listen", node.HTTPAddress, "--join", strings.Join(cluster.Endpoints, ","), "--pid-file", node.PIDFile,
			"--memory-limit", strconv.FormatInt(memoryLimit>>20, 10) + "MiB", "--max-procs", strconv.Itoa(maxProcs),
		}
		if options.CertsDirectory != "" {
			node.Command = append(node.Command, "--certs-directory", options.CertsDirectory)
		}
		cluster.Nodes = append(cluster.Nodes, node)
	}
	return cluster, nil
}

// preserveExecutable returns a path of executable that outlives this process. `go run` deletes its binary.
func preserveExecutable(executable, directory string) (string, error) {
	if !strings.Contains(executable, string(filepath.Separator)+"go-build") {
		return executable, nil
	}
	content, err := os.ReadFile(executable)
	if err != nil {
		return "", err
	}
	path := filepath.Join(directory, "perkv")
	return path, replaceFile(path, content, 0o755)
}
