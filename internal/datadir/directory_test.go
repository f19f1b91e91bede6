package datadir

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/perkv/perkv/internal/kv"
)

const testPath = "/srv/perkv/store"

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error=%v, expected it to contain %q", err, expected)
	}
}

func openStore(t *testing.T, fs vfs.FS, path string) *Directory {
	t.Helper()
	d, err := Open(fs, path, "store")
	requireNoError(t, err)
	t.Cleanup(func() { _ = d.Close() })
	return d
}

func hasFile(fs vfs.FS, path string) bool {
	_, err := fs.Stat(path)
	return err == nil
}

func TestIdentityChangesSurvivePowerLoss(t *testing.T) {
	fs := vfs.NewCrashableMem()
	d := openStore(t, fs, testPath)
	requireDurable := func(nodeID kv.NodeID, formerNodeIDs ...kv.NodeID) Identity {
		t.Helper()
		current := d.GetIdentity()
		actual := openStore(t, fs.CrashClone(vfs.CrashCloneCfg{}), testPath).GetIdentity()
		if actual.NodeID != nodeID || !slices.Equal(actual.FormerNodeIDs, formerNodeIDs) ||
			actual.ClusterID != current.ClusterID || actual.RegistrationToken != current.RegistrationToken {
			t.Fatalf("recovered identity=%+v, expected node_id=%d former=%v", actual, nodeID, formerNodeIDs)
		}
		return actual
	}
	firstToken := requireDurable(0).RegistrationToken
	requireNoError(t, d.SetNodeID(1<<63+9, 4))
	requireDurable(4)
	requireNoError(t, d.WriteFile("peers", []byte("old")))
	formerPath := d.GetNodePath("peers")

	requireNoError(t, d.RetireNodeID())
	if token := requireDurable(0, 4).RegistrationToken; token == firstToken || token == 0 {
		t.Fatalf("registration token=%d after retirement, expected a new one", token)
	}
	requireErrorText(t, d.SetNodeID(1<<63+9, 4), "retired")
	requireErrorText(t, d.SetNodeID(8, 5), "cluster_id")
	requireErrorText(t, d.WriteFile("peers", nil), "no id")
	requireNoError(t, d.SetNodeID(1<<63+9, 5))
	requireNoError(t, d.SetNodeID(1<<63+9, 5))
	requireErrorText(t, d.SetNodeID(1<<63+9, 6), "node_id=5")
	if _, err := d.ReadFile("peers"); !errors.Is(err, os.ErrNotExist) || !hasFile(fs, formerPath) {
		t.Fatalf("error=%v, expected %q to exist under the former id only", err, formerPath)
	}

	requireErrorText(t, d.DeleteFormerNode(5), "not retired")
	requireNoError(t, d.DeleteFormerNode(4))
	requireNoError(t, d.DeleteFormerNode(4))
	requireDurable(5)
	if hasFile(fs.CrashClone(vfs.CrashCloneCfg{}), formerPath) {
		t.Fatalf("%q exists after its deletion", formerPath)
	}
}

func TestPowerLossAtAnyOperationLeavesUsableDirectory(t *testing.T) {
	fs := vfs.NewCrashableMem()
	random := rand.New(rand.NewPCG(1, 2))
	var images []*vfs.MemFS
	d := openStore(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(errorfs.Op) error {
		for _, percent := range []int{0, 50, 50, 100} {
			images = append(images, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
		}
		return nil
	})), testPath)
	versions := [][]byte{bytes.Repeat([]byte("a"), 10000), bytes.Repeat([]byte("b"), 20000)}
	requireNoError(t, d.SetNodeID(9, 4))
	requireNoError(t, errors.Join(d.WriteFile("peers", versions[0]), d.WriteFile("peers", versions[1])))
	requireNoError(t, errors.Join(d.RetireNodeID(), d.DeleteFormerNode(4)))
	for i, image := range images {
		content, err := openStore(t, image, testPath).ReadFile("peers")
		isComplete := bytes.Equal(content, versions[0]) || bytes.Equal(content, versions[1])
		if !isComplete && !errors.Is(err, os.ErrNotExist) {
			t.Fatalf("image %d: size=%d error=%v, expected a complete version or no file", i, len(content), err)
		}
	}
}

func TestOpenRefusesUnusableDirectory(t *testing.T) {
	editIdentity := func(oldText, newText string) func(string) error {
		return func(path string) error {
			content, err := os.ReadFile(filepath.Join(path, identityName))
			content = bytes.Replace(content, []byte(oldText), []byte(newText), 1)
			return errors.Join(err, os.WriteFile(filepath.Join(path, identityName), content, 0o600))
		}
	}
	for expected, modify := range map[string]func(path string) error{
		"finalized by a newer release":   editIdentity(`"format_version": 2`, fmt.Sprint(`"format_version": `, FormatVersion+1)),
		"identity.json: file is corrupt": editIdentity(`"node_id": 4`, `"node_id": 5`),
		"file is corrupt: restore":       editIdentity(`{`, `[`),
		`foreign file "photo.jpg"`: func(path string) error {
			return os.WriteFile(path+"/photo.jpg", nil, 0o600)
		},
		"holds node-4 but no identity.json": func(path string) error {
			return os.Remove(filepath.Join(path, identityName))
		},
	} {
		path := t.TempDir()
		d := openStore(t, vfs.Default, path)
		requireNoError(t, errors.Join(d.SetNodeID(9, 4), d.Close(), modify(path)))
		_, err := Open(vfs.Default, path, "store")
		requireErrorText(t, err, expected)
	}
}

func TestOpenRefusesDirectoryInUseOrOfAnotherRole(t *testing.T) {
	for _, fs := range []vfs.FS{vfs.Default, vfs.NewMem()} {
		path := t.TempDir()
		d := openStore(t, fs, path)
		_, err := Open(fs, path, "store")
		requireErrorText(t, err, "in use by another node")
		requireNoError(t, d.Close())
		_, err = Open(fs, path, "meta")
		requireErrorText(t, err, "belongs to a store node")
		if actual := openStore(t, fs, path).GetIdentity(); !reflect.DeepEqual(actual, d.GetIdentity()) {
			t.Fatalf("identity=%+v, expected %+v", actual, d.GetIdentity())
		}
	}
}

func TestOpenIgnoresLogFilesAndLostAndFound(t *testing.T) {
	path := t.TempDir()
	requireNoError(t, errors.Join(os.Mkdir(path+"/lost+found", 0o700), os.WriteFile(path+"/store.log", nil, 0o600)))
	openStore(t, vfs.Default, path)
}

func TestReadFileDetectsEveryFlippedByte(t *testing.T) {
	fs := vfs.NewMem()
	d := openStore(t, fs, testPath)
	requireNoError(t, errors.Join(d.SetNodeID(9, 4), d.WriteFile("peers", []byte("content"))))
	data, err := fs.UnsafeGetFileDataBuffer(d.GetNodePath("peers"))
	requireNoError(t, err)
	for i := range data {
		data[i] ^= 1
		if _, err := d.ReadFile("peers"); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("offset=%d: error=%v, expected ErrCorrupt", i, err)
		}
		data[i] ^= 1
	}
	if content, err := d.ReadFile("peers"); err != nil || string(content) != "content" {
		t.Fatalf("content=%q error=%v, expected the written content", content, err)
	}
}

func TestOpenUpgradesFormatVersion1(t *testing.T) {
	fs := vfs.NewMem()
	d := openStore(t, fs, testPath)
	requireNoError(t, d.SetNodeID(7, 3))
	file := identityFile{FormatVersion: 1, Role: "store", Identity: d.GetIdentity()}
	file.Checksum = file.computeChecksum()
	content, err := json.Marshal(file)
	state := append(binary.LittleEndian.AppendUint64([]byte{1, 0, 0, 0}, 7), "content"...)
	state = append(binary.LittleEndian.AppendUint32(nil, crc32.ChecksumIEEE(state)), state...)
	requireNoError(t, errors.Join(err, d.replaceFile(d.getPath(identityName), content),
		d.replaceFile(d.GetNodePath("state"), state), d.Close()))

	d = openStore(t, fs, testPath)
	content, err = d.readWholeFile(d.getPath(identityName))
	requireNoError(t, errors.Join(err, json.Unmarshal(content, &file)))
	if state, err = d.ReadFile("state"); file.FormatVersion != 2 || file.NodeID != 3 || string(state) != "content" {
		t.Fatalf("identity=%+v state=%q error=%v, expected version 2 and unchanged content", file, state, err)
	}
}
