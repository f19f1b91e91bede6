package mvcc

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// TestDecisionTables runs the scripts in testdata/scripts. The input of a command is its keys or, for a prewrite, its
// mutations: "put KEY VALUE", "insert KEY VALUE", "delete KEY", "lock KEY" or "check-absent KEY". The value "long"
// stands for one that is stored in the data column.
func TestDecisionTables(t *testing.T) {
	datadriven.Walk(t, "testdata/scripts", func(t *testing.T, path string) {
		synctest.Test(t, func(t *testing.T) {
			runner := scriptRunner{fixture: newFixture(t)}
			datadriven.RunTest(t, path, runner.runCommand)
		})
	})
}

type scriptRunner struct {
	*fixture
	command *datadriven.TestData
}

func (s *scriptRunner) getNumber(name string) (number uint64) {
	s.command.MaybeScanArgs(s.t, name, &number)
	return number
}

func (s *scriptRunner) getKeys() (keys [][]byte) {
	for key := range strings.FieldsSeq(s.command.Input) {
		keys = append(keys, []byte(key))
	}
	return keys
}

func (s *scriptRunner) parseMutations() (mutations []*pb.Mutation) {
	for line := range strings.Lines(s.command.Input) {
		fields := append(strings.Fields(line), "")
		mutation := newPut(fields[1], strings.Replace(fields[2], "long", strings.Repeat("x", 256), 1))
		mutation.Kind = map[string]pb.MutationKind{"delete": 1, "lock": 2, "check-absent": 3}[fields[0]]
		mutation.RequireAbsent = fields[0] == "insert" || fields[0] == "check-absent"
		mutation.HasReadTs, mutation.ReadTs = s.command.HasArg("read_ts"), s.getNumber("read_ts")
		mutations = append(mutations, mutation)
	}
	return mutations
}

func (s *scriptRunner) runCommand(t *testing.T, command *datadriven.TestData) string {
	s.command = command
	switch command.Cmd {
	case "write":
		s.write(s.getNumber("commit_ts"), s.parseMutations()...)
	case "restart":
		s.flushCheckpoint()
		s.fixture = s.crashAndReplay()
	case "sleep":
		time.Sleep(time.Duration(s.getNumber("ms")) * time.Millisecond)
	case "keep-alive":
		s.GetLock(s.getKeys()[0]).KeepAlive(time.Duration(s.getNumber("ttl_ms")) * time.Millisecond)
	case "collect-garbage":
		requireNoError(t, s.CollectGarbage(t.Context(), s.getNumber("safe_point")))
		return s.describeColumns()
	case "show":
		return s.describeColumns()
	case "scan":
		options := ReadOptions{ReadTS: s.getNumber("read_ts"),
			IgnoredStartTS: map[kv.Timestamp]struct{}{s.getNumber("ignored"): {}}}
		rows, _ := scanRows(t, s.Range, &pb.ScanRequest{IsReverse: command.HasArg("reverse")}, options)
		return fmt.Sprint(rows)
	default:
		return s.runEvaluation()
	}
	return ""
}

func (s *scriptRunner) runEvaluation() string {
	effects := Effects{Data: make([]byte, 0, 1024)}
	result, lock, err := s.evaluate(&effects)
	switch {
	case len(effects.Data) > 0 && (lock != nil || err != nil):
		s.t.Fatalf("effects with lock=%v err=%v", lock, err)
	case err != nil:
		coded := kv.ConvertError(err)
		return fmt.Sprintf("%v key=%s timestamp=%d\n%s", coded.Code, coded.Key, coded.Timestamp, coded.Message)
	case lock != nil:
		return fmt.Sprintf("%s is locked by start_ts=%d", lock.Key, lock.StartTS)
	case len(effects.Data) == 0:
		return result + " (no write)"
	}
	s.applyEffects(&effects)
	return result
}

func (s *scriptRunner) evaluate(effects *Effects) (result string, lock *Lock, err error) {
	startTS, commitTS, keys := s.getNumber("start_ts"), s.getNumber("commit_ts"), s.getKeys()
	switch s.command.Cmd {
	case "prewrite":
		request := newPrewrite(startTS, s.parseMutations()...)
		var primaryKey string
		if request.LockTtlMs = 100; s.command.MaybeScanArgs(s.t, "primary", &primaryKey) {
			request.PrimaryKey = []byte(primaryKey)
		}
		if batchID := s.getNumber("batch_id"); batchID != 0 {
			request.BatchIds = []kv.Timestamp{1, batchID}
		}
		commitTS, lock, err = s.EvaluatePrewrite(effects, request, s.getNumber("min_commit_ts"))
	case "commit":
		commitTS, err = s.EvaluateCommit(effects, keys, startTS, commitTS)
	case "rollback":
		err = s.EvaluateRollback(effects, keys, startTS)
	case "resolve":
		return "ok", nil, s.EvaluateResolution(effects, &pb.LockResolution{StartTs: startTS, CommitTs: commitTS, Keys: keys})
	case "check-status":
		var response pb.CheckStatusResponse
		request := &pb.CheckStatusRequest{PrimaryKey: keys[0], StartTs: startTS, ReadTs: s.getNumber("read_ts"),
			RollbackIfAbsent: s.command.HasArg("rollback_if_absent"), ForceRollback: s.command.HasArg("force")}
		err = s.EvaluateStatus(effects, request, request.ReadTs+1, &response)
		return fmt.Sprintf("%s commit_ts=%d min_commit_ts=%d ttl_ms=%d", response.State.String()[18:], response.CommitTs,
			response.MinCommitTs, response.RemainingTtlMs), nil, err
	case "resolve-batch":
		var response pb.ResolveBatchResponse
		request := &pb.ResolveBatchRequest{AnchorKey: keys[0], BatchId: s.getNumber("batch_id")}
		lock, err = s.EvaluateBatchResolution(effects, request, BatchSearch{}, &response)
		return fmt.Sprintf("commit_ts=%d sequence=%d", response.CommitTs, response.Sequence), lock, err
	case "get":
		var response pb.GetResponse
		lock, err = s.GetValues(keys, ReadOptions{ReadTS: s.getNumber("read_ts")}, &response)
		return fmt.Sprintf("%.8q %v", response.Values, response.Found), lock, err
	default:
		s.t.Fatalf("unknown command %q", s.command.Cmd)
	}
	if commitTS == 0 {
		return "ok", lock, err
	}
	return fmt.Sprint("commit_ts=", commitTS), lock, err
}

func (s *scriptRunner) describeColumns() string {
	var output strings.Builder
	for _, lock := range s.ListLocks(100, func(*Lock) bool { return true }) {
		fmt.Fprintf(&output, "lock %s start_ts=%d min_commit_ts=%d\n", lock.Key, lock.StartTS, lock.MinCommitTS)
	}
	captured, err := s.capture()
	requireNoError(s.t, err)
	defer captured.iterator.Close()
	names := map[byte]string{columnData: "data", columnLockRecord: "lock-record", columnRollback: "rollback",
		columnWrite: "version"}
	for _, column := range []byte(recordColumns) {
		requireNoError(s.t, captured.visitColumn(s.t.Context(), column, func(recordKey, _ []byte, _ bool) error {
			prefix, timestamp := splitRecordKey(recordKey)
			_, err := fmt.Fprintf(&output, "%s %s@%d\n", names[column], appendUserKey(nil, prefix), timestamp)
			return err
		}))
	}
	return output.String()
}
