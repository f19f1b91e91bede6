package scenarios

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/scenario"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

// No range has enough garbage for a compaction of its own.
func TestDeletesInManySmallRangesFreeFullDisks(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	runOnSmallDisks(t, [3]uint64{smallDiskSize, smallDiskSize, smallDiskSize}, func(s *scenario.Scenario) {
		var keys []string
		for index := range 24 {
			keys = append(keys, fmt.Sprintf("key%02d", index))
		}
		s.SplitRanges(keys...)
		value, random := make([]byte, 8<<10), rand.NewChaCha8([32]byte{})
		for _, key := range keys {
			for index := range 14 {
				_, _ = random.Read(value)
				s.SetValues(string(value), fmt.Sprint(key, "/", index))
			}
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(35 * time.Second) // The stores flush a checkpoint.
		for _, store := range s.ListStores() {
			fillSmallDisk(s, store, 90)
			defer store.SetForeignSize(0)
		}
		for _, key := range keys {
			for index := range 5 {
				deletedKey := fmt.Sprint(key, "/", 2*index)
				_, err := s.Client.ExecuteBatch(s.Context, client.DeleteKey([]byte(deletedKey)))
				s.Require(err)
				s.ExpectValues(scenario.Absent, deletedKey)
			}
		}
		s.Require(checkStoresRecover(s))
	})
}
