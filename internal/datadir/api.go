// Package datadir owns a node's data directory: its exclusive lock, its identity file and its space reserve.
//
// The data of each node id lives in its own subdirectory, so that a node with an old or corrupt disk can rejoin under
// a new id and keep the former data until the cluster no longer needs it.
package datadir

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/kv"
)

// Identity is the content of the identity file.
type Identity struct {
	ClusterID         uint64      // 0 until the node has joined a cluster.
	NodeID            kv.NodeID   // 0 until an id is allocated.
	RegistrationToken uint64      // Random and durable before the node asks for an id.
	FormerNodeIDs     []kv.NodeID // Retired ids whose data is still on disk, oldest first.
}

// Directory is an open data directory. It is safe for concurrent use.
type Directory struct{}

// Open creates and locks path. It refuses a directory that is in use, belongs to another role ("meta" or "store") or
// format version, or holds foreign files, with an error that names the cause and the remedy.
func Open(fs vfs.FS, path, role string) (*Directory, error) { panic("unimplemented") }

// GetIdentity returns the current identity.
func (d *Directory) GetIdentity() Identity { panic("unimplemented") }

// SetNodeID durably records the cluster and the allocated id, and creates the id's subdirectory.
func (d *Directory) SetNodeID(clusterID uint64, nodeID kv.NodeID) error { panic("unimplemented") }

// GetNodePath returns the path of name in the subdirectory of the current id.
func (d *Directory) GetNodePath(name string) string { panic("unimplemented") }

// RetireNodeID durably moves the current id to FormerNodeIDs and draws a new RegistrationToken.
func (d *Directory) RetireNodeID() error { panic("unimplemented") }

// DeleteFormerNode deletes the data of a retired id.
func (d *Directory) DeleteFormerNode(nodeID kv.NodeID) error { panic("unimplemented") }

// WriteFile atomically and durably replaces name, a checksummed file in the subdirectory of the current id.
func (d *Directory) WriteFile(name string, content []byte) error { panic("unimplemented") }

// ReadFile returns what WriteFile wrote. The error wraps fs.ErrNotExist or ErrCorrupt where they apply.
func (d *Directory) ReadFile(name string) ([]byte, error) { panic("unimplemented") }

// CheckSpace returns the available bytes, and whether they are so few that new writes must be refused, which leaves a
// reserve for commits, rollbacks, flushes and garbage collection. Call it about once a second.
func (d *Directory) CheckSpace() (availableBytes uint64, isFull bool) { panic("unimplemented") }

// Close releases the lock.
func (d *Directory) Close() error { panic("unimplemented") }

// ErrCorrupt reports a file whose checksum does not match.
var ErrCorrupt = errors.New("file is corrupt")
