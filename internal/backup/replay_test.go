package backup

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/objectstore"
)

func TestReplayStepsHoldWholeCommitsOnceAndStayWithinTheirSize(t *testing.T) {
	c := &catalog{Options: &Options{Store: objectstore.NewDirectory(vfs.NewMem(), "/")}, descriptor: descriptor{ClusterID: "source"}}
	c.startJob()
	const fullCount = minStepSize / lockOverhead
	changeCounts := map[kv.Timestamp]int{11: 1, 12: 2, 14: 3, 16: fullCount / 2, 21: fullCount / 2, 22: fullCount + 1, 23: 4, 29: 5}
	entries := []logEntry{{10, 15}, {11, 20}, {20, 30}}
	for _, entry := range entries {
		var block []byte
		for ts := entry.afterTS + 1; ts <= entry.untilTS; ts++ {
			for index := range changeCounts[ts] {
				block = kv.AppendChange(block, &kv.Change{Key: fmt.Append(nil, index), CommitTS: ts})
			}
		}
		if err := c.Store.PutObject(t.Context(), entry.formatName(c.ClusterID), entry.encodeObject(nil, c.ClusterID, block)); err != nil {
			t.Fatal(err)
		}
	}
	type stepSummary struct {
		untilTS     kv.Timestamp
		changeCount int
	}
	var actual []stepSummary
	err := c.readSteps(t.Context(), entries, 11, 25, minStepSize, func(step *replayStep) error {
		actual = append(actual, stepSummary{step.untilTS, len(step.changes)})
		return nil
	})
	if expected := []stepSummary{{20, 5 + fullCount/2}, {21, fullCount / 2}, {22, fullCount + 1}, {25, 4}}; err != nil || !slices.Equal(actual, expected) {
		t.Fatalf("steps=%v error=%v: expected %v", actual, err, expected)
	}
}
