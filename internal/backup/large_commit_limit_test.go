package backup_test

import (
	"fmt"
	"testing"

	"github.com/perkv/perkv/internal/backup"
	"github.com/perkv/perkv/internal/node"
	"github.com/perkv/perkv/internal/testutil/testcluster"
)

func TestRestoreReplaysACommitAboveAQuarterOfTheMemoryLimit(t *testing.T) {
	expectFixtureFailure(t, "a restore locks all keys of a commit at once", func(f *fixture) error {
		running := f.startBackup()
		var rows []string
		for index := range 15000 {
			rows = append(rows, fmt.Sprintf("large/%05d=%0200d", index, index))
		}
		commitTS := f.commitRows(rows...)
		f.waitForBackup(commitTS)
		requireSuccess(f.t, running.stopProcess())
		limitMemory := func(_ *testcluster.Node, config *node.Config) { config.MemoryLimit = 16 << 20 }
		target := startSite(f.t, testcluster.Config{ConfigureNode: limitMemory})
		if _, err := f.restoreInto(f.t.Context(), target, 0, backup.Options{}); err != nil {
			requireError(f.t, err, "needs stores with a higher --memory-limit")
			return err
		}
		f.requireSourceRows(target, commitTS)
		return nil
	})
}
