package backup

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/faultstore"
	"github.com/perkv/perkv/internal/testutil/testtier"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A TiKV client can commit more than kv.MaxTransactionSize bytes.
func TestLogObjectWithACommitOf260MiBIsReadable(t *testing.T) {
	testtier.RequireIntegration(t)
	const changeCount = 260
	entry, block, value := logEntry{1, 2}, make([]byte, 0, (changeCount+1)<<20), bytes.Repeat([]byte{1}, 1<<20)
	for index := range changeCount {
		block = kv.AppendChange(block, &kv.Change{Key: fmt.Append(nil, index), Value: value, CommitTS: 2})
	}
	if decoded, err := entry.decodeObject(entry.encodeObject(nil, "id", block), "id"); err != nil || decoded.changeCount != changeCount {
		t.Fatalf("change_count=%d error=%v: expected %d", decoded.changeCount, err, changeCount)
	}
}

func TestWriterRejectsABlockThatTheReaderWouldReject(t *testing.T) {
	change := kv.Change{Key: []byte("a"), Value: make([]byte, kv.MaxValueSize+1), CommitTS: 2}
	writer := logWriter{entry: logEntry{1, 2}, block: kv.AppendChange(nil, &change)}
	if err := writer.flushObject(t.Context()); !errors.Is(err, errUnreadableBlock) || !isHistoryLost(err) {
		t.Fatalf("error is %v: expected errUnreadableBlock, which causes a gap and a new base", err)
	}
}

func TestReplayRejectsAnObjectThatDoesNotContinueTheLastStep(t *testing.T) {
	c := &catalog{Options: &Options{Store: faultstore.NewStore()}, descriptor: descriptor{ClusterID: "id"}}
	c.startJob()
	entry := logEntry{5, 9}
	if err := c.putObject(t.Context(), entry.formatName("id"), entry.encodeObject(nil, "id", nil)); err != nil {
		t.Fatal(err)
	}
	for afterTS, expected := range map[kv.Timestamp]error{4: ErrDamaged, 5: nil} {
		if err := c.readSteps(t.Context(), []logEntry{entry}, afterTS, 9, minStepSize, func(*replayStep) error { return nil }); !errors.Is(err, expected) {
			t.Errorf("the replay after %d has the error %v: expected %v", afterTS, err, expected)
		}
	}
}

// The object (10, 25] is that of a replaced uploader.
func TestChainOmitsAnObjectThatTheOthersCover(t *testing.T) {
	for _, expected := range [][]logEntry{{{0, 10}, {10, 30}}, {{0, 10}, {10, 20}, {20, 30}}} {
		listed := append(slices.Clone(expected), logEntry{10, 25})
		c := &catalog{Options: &Options{Store: faultstore.NewStore()}, descriptor: descriptor{ClusterID: "id"}}
		c.startJob()
		for _, entry := range listed {
			if err := c.putObject(t.Context(), entry.formatName("id"), nil); err != nil {
				t.Fatal(err)
			}
		}
		if chain, err := c.listChain(t.Context(), 5, 30); err != nil || !slices.Equal(chain.entries, expected) {
			t.Errorf("chain=%+v error=%v: expected the entries %v", chain, err, expected)
		}
	}
}

func TestLeaderOfAnEarlierReleaseAfterAFinalizationChangesTheHistory(t *testing.T) {
	for _, test := range []struct {
		attestedVersion, leaderVersion uint32
		expected                       error
	}{{3, 0, errHistoryChanged}, {3, 3, nil}, {2, 0, nil}, {0, 0, nil}} {
		err := attestation{ClusterVersion: test.attestedVersion}.checkLeader(&pb.BackupAttestation{ClusterVersion: test.leaderVersion})
		if !errors.Is(err, test.expected) {
			t.Errorf("test=%+v has the error %v", test, err)
		}
	}
}
