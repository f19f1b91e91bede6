// Command generate writes the fixture of package compatibility to the path in its argument. It compiles only in a
// checkout of commit 469ac2b4, whose code it runs unmodified. It uses real time, because that commit writes another table
// format in virtual time.
package main

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"os"
	"path"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/backup"
	"github.com/perkv/perkv/internal/objectstore"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/version"
)

// The types of manifest.json. See ../../fixture_test.go.
type (
	manifest struct {
		NodeIDs          map[string]uint32
		RemovedNodeIDs   []uint32
		ClusterVersion   uint32
		BackupTS, HoldTS client.Timestamp
		Commits          []commit
		Outcomes         []outcome
		LockedKeys       [][]byte
	}
	commit struct {
		CommitTS client.Timestamp
		Writes   []client.KeyValue
	}
	outcome struct {
		Name     string
		Token    client.CommitToken
		CommitTS client.Timestamp
	}
)

const remoteRangeCount = 6

var ctx = context.Background()

type generator struct {
	*testcluster.Cluster
	manifest
	database      *client.Client
	interceptor   interceptor
	abortedKeys   [][]byte // They may be locked, and are not in LockedKeys.
	livePrimaries sync.Map // The primary key of each undecided start timestamp.
}

func checkError(err error) {
	if err != nil {
		panic(err)
	}
}

func checkResult[T any](result T, err error) T {
	checkError(err)
	return result
}

func encodeInt64(value int64) []byte { return binary.BigEndian.AppendUint64(nil, uint64(value)) }

func newLongValue(key []byte) []byte { return bytes.Repeat(key, 1+1000/len(key)) }

func main() {
	network := simnet.New(1)
	network.SetDefaultLink(simnet.Link{Latency: 2 * time.Millisecond})
	g := &generator{Cluster: checkResult(testcluster.Start(testcluster.Config{Network: network}))}
	g.database = checkResult(g.NewClient(ctx, "client"))
	g.ClusterVersion = uint32(version.Latest)
	g.NodeIDs = map[string]uint32{}
	for _, n := range g.ListNodes() {
		g.NodeIDs[n.Name] = checkResult(g.GetNodeID(ctx, n))
	}
	g.splitRanges()
	g.addAndRemoveNode(testcluster.RoleStore)
	g.addAndRemoveNode(testcluster.RoleMeta)
	g.writeRows(client.KeyValue{Key: []byte{0}, Value: []byte{}},
		client.KeyValue{Key: bytes.Repeat([]byte{0xff}, 4096), Value: []byte("last")},
		client.KeyValue{Key: []byte("a/\x00\x01\xff"), Value: bytes.Repeat([]byte("0123456789abcdef"), 1<<16)})
	g.writeVersions("checkpoint")
	g.HoldTS = g.Commits[1].CommitTS
	checkError(g.database.CreateHold(ctx, "audit", g.HoldTS, 24*time.Hour))
	backupDisk := g.createBackup()

	network.SetFilter(g.interceptor.filterFrame)
	go g.sendKeepAlives()
	// A coordinator would abort its undecided group, so the stores restart without them.
	g.startUndecidedGroups("checkpoint")
	for _, n := range g.ListStores() {
		checkError(n.Start())
	}
	time.Sleep(15 * time.Second) // Placement balances the leaders.
	g.createOrphanedLocks("checkpoint")
	time.Sleep(18 * time.Second) // Each store writes a checkpoint 30 s after its start, and the next one after 60 s.
	g.writeVersions("log")
	g.createOrphanedLocks("log")
	time.Sleep(3 * time.Second) // The leaders report their locks.
	lockCount := int(checkResult(g.GetStatus(ctx)).LockCount)
	if lockCount < len(g.LockedKeys) || lockCount > len(g.LockedKeys)+len(g.abortedKeys) {
		log.Fatalf("lock_count=%d: expected %d: a leader has moved or a reply was late: run the command again", lockCount, len(g.LockedKeys))
	}
	g.startUndecidedGroups("log")
	for _, n := range g.ListMetaMembers() {
		n.Kill()
	}
	g.checkCheckpoints()
	g.writeArchive(os.Args[1], backupDisk)
	log.Printf("commit_count=%d token_count=%d lock_count=%d", len(g.Commits), len(g.Outcomes), len(g.LockedKeys))
}

// ListStores, ListMetaMembers and ListNodes omit the nodes of addAndRemoveNode.
func (g *generator) ListStores() []*testcluster.Node      { return g.Cluster.ListStores()[:3] }
func (g *generator) ListMetaMembers() []*testcluster.Node { return g.Cluster.ListMetaMembers()[:3] }
func (g *generator) ListNodes() []*testcluster.Node       { return g.Cluster.ListNodes()[:6] }

// addAndRemoveNode leaves promoted learners, removed voters and the record of a removed node in the cluster's state.
func (g *generator) addAndRemoveNode(role testcluster.Role) {
	n := checkResult(g.AddNode(role))
	nodeID := checkResult(g.GetNodeID(ctx, n))
	time.Sleep(10 * time.Second) // The node receives its replicas.
	checkError(g.RemoveNode(ctx, nodeID))
	for n.IsRunning() {
		time.Sleep(100 * time.Millisecond)
	}
	log.Printf("%s has exited: %v", n.Name, n.TakeExitError())
	g.RemovedNodeIDs = append(g.RemovedNodeIDs, nodeID)
}

// splitRanges gives each case a home range, since a locked shared home blocks the other batches of its range.
func (g *generator) splitRanges() {
	var keys [][]byte
	for _, stage := range []string{"checkpoint", "log"} {
		for name := range strings.FieldsSeq("hot-committed hot-undecided shared-committed shared-undecided transaction") {
			keys = append(keys, []byte("home/"+stage+"/"+name))
		}
	}
	for index := range remoteRangeCount {
		keys = append(keys, fmt.Appendf(nil, "remote%d/", index))
	}
	checkError(g.database.SplitRanges(ctx, keys))
	time.Sleep(5 * time.Second)
}

// writeRows commits rows in one transaction. A nil value deletes its key.
func (g *generator) writeRows(rows ...client.KeyValue) {
	transaction := g.beginTransaction(rows)
	token := checkResult(transaction.GetCommitToken())
	commitTS := checkResult(transaction.Commit(ctx))
	g.Commits = append(g.Commits, commit{commitTS, rows})
	g.Outcomes = append(g.Outcomes, outcome{"acknowledged transaction", token, commitTS})
}

func (g *generator) beginTransaction(rows []client.KeyValue) *client.Transaction {
	transaction := checkResult(g.database.BeginTransaction(ctx))
	for _, row := range rows {
		if row.Value == nil {
			checkError(transaction.DeleteKey(row.Key))
		} else {
			checkError(transaction.SetValue(row.Key, row.Value))
		}
	}
	return transaction
}

// writeVersions loads rows, overwrites and deletes some of them, and leaves a rollback record, all in one range.
func (g *generator) writeVersions(stage string) {
	var loaded []client.KeyValue
	for index := range 200 {
		key := fmt.Appendf(nil, "a/%s/row/%04d", stage, index)
		loaded = append(loaded, client.KeyValue{Key: key, Value: [][]byte{encodeInt64(int64(index)), newLongValue(key)}[index%2]})
	}
	checkError(g.database.LoadRows(ctx, loaded, client.LoadOptions{}))
	g.Commits = append(g.Commits, commit{client.Timestamp(checkResult(g.Admin.Meta.GetTimestamp(ctx))), loaded})
	for round := range 4 {
		var rows []client.KeyValue
		for index := round; index < len(loaded); index += 3 {
			text := fmt.Appendf(nil, "version %d of row %d", round, index)
			value := [][]byte{text, newLongValue(text), nil, {}, text}[(index+round)%5]
			rows = append(rows, client.KeyValue{Key: loaded[index].Key, Value: value})
		}
		g.writeRows(rows...)
	}
	g.writeSequencedRows("a/" + stage + "/sequence")
	transaction := g.beginTransaction(loaded[:1])
	token := checkResult(transaction.GetCommitToken())
	_, _, err := g.database.ResolveCommit(ctx, token)
	checkError(err)
	transaction.Rollback()
	g.Outcomes = append(g.Outcomes, outcome{stage + "/rolled-back", token, 0})
}

// writeSequencedRows commits three rows whose keys the store derives from counterKey.
func (g *generator) writeSequencedRows(counterKey string) {
	for number := int64(1); number <= 3; number++ {
		prefix, value := []byte(counterKey+"/"), fmt.Appendf(nil, "entry %d", number)
		result := checkResult(g.database.ExecuteBatch(ctx, client.InsertSequencedValue([]byte(counterKey), prefix, value)))
		g.Commits = append(g.Commits, commit{result.CommitTS, []client.KeyValue{
			{Key: []byte(counterKey), Value: encodeInt64(number)}, {Key: append(prefix, encodeInt64(number)...), Value: value},
		}})
	}
}

func (g *generator) createBackup() vfs.FS {
	snapshot := checkResult(g.database.OpenSnapshot(ctx))
	defer snapshot.Close()
	g.BackupTS = snapshot.GetTimestamp()
	disk := vfs.NewMem()
	options := backup.Options{Store: objectstore.NewDirectory(disk, "/backup")}
	checkResult(backup.CreateBackup(ctx, &admin.Session{Connection: g.Admin, Client: g.database}, snapshot, options))
	return disk
}

func (g *generator) writeArchive(outputPath string, backupDisk vfs.FS) {
	var content bytes.Buffer
	archive := zip.NewWriter(&content)
	checkError(json.NewEncoder(checkResult(archive.Create("manifest.json"))).Encode(g.manifest))
	addDirectory(archive, "backup", backupDisk, "/backup")
	for _, n := range g.ListNodes() {
		addDirectory(archive, n.Name, n.CopyDisk(), "/data")
	}
	checkError(archive.Close())
	checkError(os.WriteFile(outputPath, content.Bytes(), 0o644))
}

func addDirectory(archive *zip.Writer, archivePath string, disk vfs.FS, directory string) {
	for _, name := range checkResult(disk.List(directory)) {
		source, target := path.Join(directory, name), path.Join(archivePath, name)
		if checkResult(disk.Stat(source)).IsDir() {
			checkResult(archive.Create(target + "/"))
			addDirectory(archive, target, disk, source)
		} else {
			checkResult(io.Copy(checkResult(archive.Create(target)), checkResult(disk.Open(source))))
		}
	}
}
