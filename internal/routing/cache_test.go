package routing

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"pgregory.net/rapid"

	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/testutil/fakecluster"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func newTestCache() *routeCache { return newRouteCache(transport.NewPool(transport.PoolConfig{})) }

// generateSplitHistory returns every descriptor that a random sequence of splits produces, and the final ranges.
func generateSplitHistory(t *rapid.T) (history, current []*pb.RangeRoute) {
	current = []*pb.RangeRoute{fakecluster.NewRoute(1, "", "", 1, 2, 3)}
	history = append(history, current...)
	for _, letter := range rapid.SliceOfDistinct(rapid.ByteRange('b', 'm'), rapid.ID).Draw(t, "split_keys") {
		key := string(letter)
		for i, parent := range current {
			if old := parent.Range; kv.ContainsKey(old, []byte(key)) {
				left := fakecluster.NewRoute(old.RangeId, string(old.StartKey), key, 1, 2, 3)
				right := fakecluster.NewRoute(kv.RangeID(len(current)+1), key, string(old.EndKey), 1, 2, 3)
				left.Range.Version, right.Range.Version = old.Version+1, old.Version+1
				current[i] = left
				current, history = append(current, right), append(history, left, right)
				break
			}
		}
	}
	return history, current
}

func TestOP6OlderDescriptorNeverReplacesNewer(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		history, current := generateSplitHistory(t)
		cache, versions := newTestCache(), map[byte]uint64{}
		for _, report := range rapid.Permutation(history).Draw(t, "reports") {
			cache.updateRoutes([]*pb.RangeRoute{report}, false)
			for letter := byte('a'); letter <= 'n'; letter++ {
				var version uint64
				if route := cache.findRoute([]byte{letter}, false); route != nil {
					version = route.Range.Version
					if !kv.ContainsKey(route.Range, []byte{letter}) {
						t.Fatalf("key %c has route %v", letter, route.Range)
					}
				}
				if version < versions[letter] {
					t.Fatalf("the version of key %c fell from %d to %d", letter, versions[letter], version)
				}
				versions[letter] = version
			}
		}
		for _, expected := range current {
			forward, reverse := cache.findRoute(expected.Range.StartKey, false), cache.findRoute(expected.Range.EndKey, true)
			if forward == nil || forward != reverse || forward.Range.String() != expected.Range.String() {
				t.Fatalf("range %v is cached as %v and %v", expected.Range, forward, reverse)
			}
		}
	})
}

func TestOP6OlderTermNeverReplacesNewer(t *testing.T) {
	cache := newTestCache()
	for _, step := range []struct {
		leader, expectedLeader  kv.NodeID
		term, membershipVersion uint64
	}{{2, 2, 5, 1}, {1, 2, 4, 1}, {0, 2, 9, 1}, {1, 2, 4, 2}, {3, 3, 6, 1}} {
		report := fakecluster.NewRoute(1, "", "", 1, 2, 3)
		report.LeaderNodeId, report.Term, report.Range.Membership.Version = step.leader, step.term, step.membershipVersion
		cache.updateRoutes([]*pb.RangeRoute{report, nil, {}}, false)
		if leader := cache.findRoute([]byte("k"), false).target.Load().id; leader != step.expectedLeader {
			t.Fatalf("leader=%d after %+v", leader, step)
		}
	}
}

func BenchmarkFindRoute(b *testing.B) {
	const rangeCount = 150_000
	cache, keys := newTestCache(), make([][]byte, rangeCount)
	for i := range keys {
		keys[i] = fmt.Appendf(nil, "k/%010d", i)
		route := fakecluster.NewRoute(kv.RangeID(i+1), string(keys[i]), fmt.Sprintf("k/%010d", i+1), 1, 2, 3)
		cache.updateRoutes([]*pb.RangeRoute{route}, true)
	}
	b.ReportAllocs()
	for b.Loop() {
		if cache.findRoute(keys[rand.N(rangeCount)], false) == nil {
			b.Fatal("cache miss")
		}
	}
}
