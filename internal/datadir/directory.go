// Package datadir owns a node's data directory: its exclusive lock, its identity file and its space reserve.
//
// The data of each node id lives in its own subdirectory, so that a node with an old or corrupt disk can rejoin under
// a new id and keep the former data until the cluster no longer needs it.
//
// Invariants:
//  1. The identity file names an id before its subdirectory is created, and until its subdirectory is deleted.
//  2. The cluster id never changes, and a retired id is not used again.
//  3. Files are replaced atomically: after a crash, a file has its previous or its new content.
//  4. The recorded cluster version never decreases, and is durable before the node uses its features.
package datadir

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/fsutil"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/version"
)

const (
	lockName            = "LOCK"
	identityName        = "identity.json"
	ballastName         = "ballast"
	ballastInodesName   = "ballast-inodes"
	nodeDirectoryPrefix = "node-"
	temporarySuffix     = ".tmp"
)

// ErrCorrupt reports a file whose checksum does not match, or a missing subdirectory.
var ErrCorrupt = errors.New("file is corrupt")

// MismatchError reports a directory that belongs to another program, role, cluster or release.
type MismatchError struct{ error }

// Directory is an open data directory. It is safe for concurrent use.
type Directory struct {
	fs   vfs.FS
	path string
	role string

	writeMutex sync.Mutex // Serializes modifications of files, and guards lock.
	lock       io.Closer

	identityMutex  sync.Mutex // Never held during I/O.
	identity       Identity
	clusterVersion version.Pair

	maxClusterVersion version.Version
	features          version.Gate

	space spaceState
}

// Open creates and locks path. It refuses a directory that is in use, belongs to another role ("meta" or "store") or
// format version, or holds foreign files, with an error that names the cause and the remedy. It ignores lost+found and
// files whose names end in ".log".
func Open(fs vfs.FS, path, role string) (*Directory, error) {
	if path == "" {
		return nil, errors.New("data directory path is empty: pass --data-directory")
	}
	d := &Directory{path: path, role: role, clusterVersion: version.NewPair(version.Version1), maxClusterVersion: version.Latest}
	d.fs = &ballastFS{fs, &d.space}
	d.space.ballast = ballast{fs: fs, path: d.getPath(ballastName), inodePath: d.getPath(ballastInodesName)}
	if err := d.lockAndLoad(); err != nil {
		return nil, fmt.Errorf("data directory %q: %w", path, errors.Join(err, d.Close()))
	}
	return d, nil
}

func (d *Directory) lockAndLoad() error {
	if d.role != "meta" && d.role != "store" {
		return fmt.Errorf(`role=%q: expected "meta" or "store"`, d.role)
	}
	if err := fsutil.CreateDirectory(d.fs, d.path); err != nil {
		return err
	}
	// This check precedes the lock, so that a foreign directory is left unmodified.
	if err := d.checkFileNames(); err != nil {
		return err
	}
	lock, err := d.fs.Lock(d.getPath(lockName))
	if _, isPathError := errors.AsType[*os.PathError](err); isPathError || errors.Is(err, syscall.ENOLCK) {
		return fmt.Errorf("create the lock: %w", err)
	} else if err != nil {
		return fmt.Errorf("in use by another node (%w): stop that node or choose another directory", err)
	}
	d.lock = lock
	d.CheckSpace() // It opens the ballast, which an upgrade of the identity file needs on a full disk.
	if err := d.loadIdentity(); err != nil {
		return err
	}
	return d.createNodeDirectory()
}

func (d *Directory) checkFileNames() error {
	names, err := d.fs.List(d.path)
	if err != nil {
		return err
	}
	slices.Sort(names)
	hasIdentity := slices.Contains(names, identityName)
	knownNames := []string{lockName, identityName, identityName + temporarySuffix, ballastName, ballastInodesName, "lost+found"}
	for _, name := range names {
		switch {
		case slices.Contains(knownNames, name), strings.HasSuffix(name, ".log"):
		case !isNodeDirectoryName(name):
			return MismatchError{fmt.Errorf("holds the foreign file %q: move it away or choose an empty directory", name)}
		case !hasIdentity:
			return MismatchError{fmt.Errorf("holds %s but no %s: restore that file, or empty the directory to join as a new node",
				name, identityName)}
		}
	}
	return nil
}

func formatNodeDirectoryName(nodeID kv.NodeID) string {
	return fmt.Sprintf("%s%d", nodeDirectoryPrefix, uint64(nodeID))
}

func isNodeDirectoryName(name string) bool {
	digits, hasPrefix := strings.CutPrefix(name, nodeDirectoryPrefix)
	return hasPrefix && digits != "" && strings.Trim(digits, "0123456789") == ""
}

func (d *Directory) getPath(name string) string { return d.fs.PathJoin(d.path, name) }

// GetNodePath returns the path of name in the subdirectory of the current id.
func (d *Directory) GetNodePath(name string) string {
	return d.fs.PathJoin(d.path, formatNodeDirectoryName(d.GetIdentity().NodeID), name)
}

// createNodeDirectory creates the subdirectory of the current id, if there is one, and syncs the data directory.
func (d *Directory) createNodeDirectory() error {
	if d.GetIdentity().NodeID == 0 {
		return fsutil.SyncDirectory(d.fs, d.path)
	}
	return fsutil.CreateDirectory(d.fs, d.GetNodePath(""))
}

// Close releases the lock.
func (d *Directory) Close() error {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	lock := d.lock
	if lock == nil {
		return nil
	}
	d.lock = nil
	d.space.mutex.Lock()
	defer d.space.mutex.Unlock()
	return errors.Join(d.space.ballast.closeFile(), lock.Close())
}
