package datadir

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/perkv/perkv/internal/fsutil"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/version"
)

// Identity is the content of the identity file.
type Identity struct {
	ClusterID         uint64      `json:"cluster_id,string"`         // 0 until the node has joined a cluster.
	NodeID            kv.NodeID   `json:"node_id"`                   // 0 until an id is allocated.
	RegistrationToken uint64      `json:"registration_token,string"` // Random; durable before the node asks for an id.
	FormerNodeIDs     []kv.NodeID `json:"former_node_ids,omitempty"` // Retired ids with data on disk, oldest first.
	IsInitialized     bool        `json:"is_initialized,omitempty"`  // Set by MarkInitialized.
}

type identityFile struct {
	FormatVersion int    `json:"format_version"`
	Role          string `json:"role"`
	Identity
	ActiveClusterVersion uint32 `json:"active_cluster_version,omitempty"` // Absent for version 1.
	Checksum             uint32 `json:"checksum"`
}

func (f identityFile) computeChecksum() uint32 {
	fields := fmt.Appendf(nil, "%d %s %d %d %d %d",
		f.FormatVersion, f.Role, f.ClusterID, f.NodeID, f.RegistrationToken, f.FormerNodeIDs)
	if f.IsInitialized {
		fields = append(fields, " initialized"...)
	}
	if f.ActiveClusterVersion != 0 {
		fields = fmt.Appendf(fields, " %d", f.ActiveClusterVersion)
	}
	return crc32.ChecksumIEEE(fields)
}

func newRegistrationToken() uint64 { return rand.Uint64() | 1 }

// ReadRegistrationToken returns the token of the directory at path, or 0 if it has no readable identity. It takes no lock.
func ReadRegistrationToken(path string) uint64 {
	var file identityFile
	if content, err := os.ReadFile(filepath.Join(path, identityName)); err != nil || json.Unmarshal(content, &file) != nil {
		return 0
	}
	return file.RegistrationToken
}

// loadIdentity reads the identity file, or creates it in a new directory.
func (d *Directory) loadIdentity() error {
	content, err := d.readWholeFile(d.getPath(identityName))
	if errors.Is(err, os.ErrNotExist) {
		return d.storeIdentity(Identity{RegistrationToken: newRegistrationToken()})
	} else if err != nil {
		return err
	}
	var file identityFile
	err = json.Unmarshal(content, &file)
	switch {
	case file.FormatVersion > FormatVersion:
		return MismatchError{fmt.Errorf("has format version %d, expected at most %d: its cluster was finalized by a newer release: run that release",
			file.FormatVersion, FormatVersion)}
	case err != nil || file.Checksum != file.computeChecksum():
		return fmt.Errorf("%s: %w: restore it, or empty the directory to join as a new node", identityName, ErrCorrupt)
	case file.Role != d.role:
		return MismatchError{fmt.Errorf("belongs to a %s node, not a %s node: run `perkv %s` or choose another directory",
			file.Role, d.role, file.Role)}
	case file.FormatVersion < getFormatVersion(version.Version1): // An older binary must refuse the directory before it has a new record.
		return d.storeIdentity(file.Identity)
	}
	d.setIdentity(file.Identity, file.getClusterVersion())
	return nil
}

func (d *Directory) storeIdentity(identity Identity) error {
	return d.storeIdentityFile(identity, d.GetClusterVersion())
}

func (d *Directory) storeIdentityFile(identity Identity, clusterVersion version.Pair) error {
	file := identityFile{FormatVersion: getFormatVersion(clusterVersion.Required), Role: d.role, Identity: identity}
	if clusterVersion.Active > version.Version1 {
		file.ActiveClusterVersion = uint32(clusterVersion.Active)
	}
	file.Checksum = file.computeChecksum()
	content, err := json.MarshalIndent(file, "", "  ")
	if err != nil {
		return err
	}
	if err := d.replaceFile(d.getPath(identityName), append(content, '\n')); err != nil {
		return err
	}
	d.setIdentity(identity, clusterVersion)
	return nil
}

func (d *Directory) setIdentity(identity Identity, clusterVersion version.Pair) {
	d.features.RaiseVersion(clusterVersion.Active)
	d.identityMutex.Lock()
	defer d.identityMutex.Unlock()
	d.identity, d.clusterVersion = identity, clusterVersion
}

// GetIdentity returns the current identity.
func (d *Directory) GetIdentity() Identity {
	d.identityMutex.Lock()
	defer d.identityMutex.Unlock()
	identity := d.identity
	identity.FormerNodeIDs = slices.Clone(identity.FormerNodeIDs)
	return identity
}

// SetNodeID durably records the cluster and the allocated id, and creates the id's subdirectory. It is idempotent.
func (d *Directory) SetNodeID(clusterID uint64, nodeID kv.NodeID) error {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	identity := d.GetIdentity()
	switch {
	case identity.ClusterID != 0 && identity.ClusterID != clusterID:
		return MismatchError{fmt.Errorf("data directory %q has cluster_id=%d, not %d: join that cluster or choose an empty directory",
			d.path, identity.ClusterID, clusterID)}
	case identity.NodeID != 0 && identity.NodeID != nodeID:
		return fmt.Errorf("data directory %q has node_id=%d: retire it before setting node_id=%d",
			d.path, identity.NodeID, nodeID)
	case slices.Contains(identity.FormerNodeIDs, nodeID):
		return fmt.Errorf("data directory %q has retired node_id=%d: allocate a new id", d.path, nodeID)
	case identity.ClusterID != clusterID || identity.NodeID != nodeID:
		identity.ClusterID, identity.NodeID = clusterID, nodeID
		if err := d.storeIdentity(identity); err != nil {
			return err
		}
	}
	return d.createNodeDirectory()
}

// RetireNodeID durably moves the current id to FormerNodeIDs and draws a new RegistrationToken.
func (d *Directory) RetireNodeID() error {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	identity := d.GetIdentity()
	if identity.NodeID != 0 {
		identity.FormerNodeIDs = append(identity.FormerNodeIDs, identity.NodeID)
	}
	identity.NodeID, identity.RegistrationToken, identity.IsInitialized = 0, newRegistrationToken(), false
	return d.storeIdentity(identity)
}

// DeleteFormerNode deletes the data of a retired id. It is idempotent.
func (d *Directory) DeleteFormerNode(nodeID kv.NodeID) error {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	identity := d.GetIdentity()
	if nodeID == identity.NodeID {
		return fmt.Errorf("delete node_id=%d in data directory %q: the id is not retired", nodeID, d.path)
	}
	index := slices.Index(identity.FormerNodeIDs, nodeID)
	if index < 0 {
		return nil
	}
	if err := d.fs.RemoveAll(d.getPath(formatNodeDirectoryName(nodeID))); err != nil {
		return fmt.Errorf("delete the data of node_id=%d: %w", nodeID, err)
	}
	if err := fsutil.SyncDirectory(d.fs, d.path); err != nil {
		return err
	}
	identity.FormerNodeIDs = slices.Delete(identity.FormerNodeIDs, index, index+1)
	return d.storeIdentity(identity)
}
