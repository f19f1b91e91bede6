package client_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/perkv/perkv/client"
)

// A range of 5 keys is collected by a full pass, and one of 3,000 keys through its queue of recent writes.
func TestWatchAtTheSafePointHasLongValuesDeletesAndPreviousValues(t *testing.T) {
	for _, fillerCount := range []int{1, 3000} {
		t.Run(fmt.Sprint("filler_count=", fillerCount), func(t *testing.T) {
			runWithShortRetention(t, func(f *fixture) {
				f.waitUntilCollected(f.commitWrites("", formatKeys("f", fillerCount)...))
				time.Sleep(testRetention)
				getValue := func(digit string) string { return strings.Repeat(digit, 1000) }
				f.commitWrites(getValue("0"), "a", "b", "c", "d")
				f.deleteKey("c")
				cursor := f.commitWrites(getValue("1"), "a", "b")
				f.requireSuccess(f.client.CreateHold(f.ctx, "fraud", cursor, time.Hour))
				f.deleteKey("a")
				f.commitWrites(getValue("2"), "a", "b", "c")
				f.deleteKey("d")
				f.waitUntilCollected(cursor - 1)
				time.Sleep(3 * testRetention)
				changes, err := f.readChanges("", "", client.WatchOptions{After: cursor, IncludePreviousValue: true})
				f.requireSuccess(err)
				f.requireChanges(changes, fmt.Sprintf("a-<%[2]s a=%[3]s b=%[3]s<%[2]s c=%[3]s d-<%[1]s", getValue("0"), getValue("1"), getValue("2")))
			})
		})
	}
}
