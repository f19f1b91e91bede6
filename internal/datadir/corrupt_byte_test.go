package datadir

import (
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/version"
)

func TestEveryFlippedBitOfTheIdentityIsHarmlessOrRefused(t *testing.T) {
	fs := vfs.NewMem()
	d := openStore(t, fs, testPath)
	identity := Identity{ClusterID: 17, NodeID: 5, RegistrationToken: 99, FormerNodeIDs: []kv.NodeID{3, 4}}
	requireNoError(t, d.storeIdentityFile(identity, version.NewPair(version.Version2)))
	path := d.getPath(identityName)
	original, err := d.readWholeFile(path)
	requireNoError(t, err)
	for bitIndex := range 8 * len(original) {
		content := slices.Clone(original)
		content[bitIndex/8] ^= 1 << (bitIndex % 8)
		requireNoError(t, d.replaceFile(path, slices.Clone(content)))
		if d.loadIdentity() == nil && (!reflect.DeepEqual(d.GetIdentity(), identity) || d.GetClusterVersion() != version.NewPair(version.Version2)) {
			t.Fatalf("%s is read as %+v with %+v: expected an error or %+v", content, d.GetIdentity(), d.GetClusterVersion(), identity)
		}
	}
}
