package oracle

import (
	"errors"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

var errDeposed = errors.New("deposed")

// fakeGroup commits bounds when commitBounds is called, and confirms leadership at once.
type fakeGroup struct {
	storedBound kv.Timestamp
	pending     []func()
	writeCount  int
	err         error
}

func (g *fakeGroup) RaiseBound(bound kv.Timestamp, done func(error)) {
	g.writeCount++
	g.pending = append(g.pending, func() {
		if g.err == nil {
			g.storedBound = max(g.storedBound, bound)
		}
		done(g.err)
	})
}

func (g *fakeGroup) ConfirmLeadership(done func(error)) { done(g.err) }

func (*fakeGroup) GetTimestampBand() kv.TimestampBand { return kv.OriginalBand }

func (g *fakeGroup) commitBounds() {
	for len(g.pending) > 0 {
		commit := g.pending[0]
		g.pending = g.pending[1:]
		commit()
	}
}

type fixture struct {
	*testing.T
	group    *fakeGroup
	oracle   *Oracle
	wallTime time.Time
	lastTS   kv.Timestamp
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{T: t, group: &fakeGroup{}, wallTime: time.Unix(1_800_000_000, 0)}
	f.failOver()
	return f
}

func (f *fixture) failOver() {
	f.group.err = errDeposed
	f.group = &fakeGroup{storedBound: f.group.storedBound}
	f.oracle = New(f.group, f.group.storedBound, func() time.Time { return f.wallTime })
}

// getTimestamps checks order and bound, and reports whether the request had to wait for the log.
func (f *fixture) getTimestamps(count uint32) (hasWaited bool) {
	f.Helper()
	isAnswered := false
	f.oracle.GetTimestamps(count, func(lastTS kv.Timestamp, err error) {
		if err != nil || lastTS-uint64(count) < f.lastTS || lastTS > f.group.storedBound {
			f.Fatalf(
				"count=%d: last_ts=%d, err=%v; previous=%d, bound=%d",
				count,
				lastTS,
				err,
				f.lastTS,
				f.group.storedBound,
			)
		}
		f.lastTS, isAnswered = lastTS, true
	})
	hasWaited = !isAnswered
	if f.group.commitBounds(); !isAnswered {
		f.Fatal("the request waits although the bound is stored")
	}
	return hasWaited
}

func TestTimestampsTrackWallClockWithoutWaiting(t *testing.T) {
	f := newFixture(t)
	f.getTimestamps(1)
	for range 10_000 {
		f.wallTime = f.wallTime.Add(time.Millisecond)
		if f.getTimestamps(10_000) || !kv.GetTime(f.lastTS).Equal(f.wallTime) {
			t.Fatalf("request waited, or its time %v differs from %v", kv.GetTime(f.lastTS), f.wallTime)
		}
	}
	if f.group.writeCount > 53 {
		t.Errorf("%d bound writes in 10 s, expected about five a second", f.group.writeCount)
	}
}

func TestRepeatedFailoversDoNotAccumulateLead(t *testing.T) {
	f := newFixture(t)
	for range 1000 {
		f.getTimestamps(1)
		f.wallTime = f.wallTime.Add(150 * time.Millisecond)
		f.failOver()
	}
	if lead := kv.GetTime(f.lastTS).Sub(f.wallTime); lead > 3*time.Second {
		t.Errorf("timestamps are %s ahead of the wall clock, expected at most 3 s", lead)
	}
}

// storeBound renews the bound with a write that takes latency.
func (f *fixture) storeBound(latency time.Duration) {
	for len(f.group.pending) == 0 {
		f.wallTime = f.wallTime.Add(time.Millisecond)
		f.oracle.Refresh()
	}
	time.Sleep(latency)
	f.wallTime = f.wallTime.Add(latency)
	f.group.commitBounds()
}

func TestOneStalledWriteDoesNotDelayTheNextFailover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		for _, latency := range []time.Duration{0, 1500 * time.Millisecond, 0} {
			f.storeBound(latency)
		}
		f.failOver()
		if delay := f.oracle.PauseRequests(time.Time{}); delay > 600*time.Millisecond {
			t.Errorf("delay=%v: expected at most 600ms", delay)
		}
	})
}

func TestBoundStaysAheadOfTheClockOnASlowLog(t *testing.T) {
	for name, latencies := range map[string][]time.Duration{
		"slow from the first write": {time.Second, time.Second},
		"slow after a fast write":   {0, time.Second, time.Second, time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			for _, latency := range latencies {
				f.storeBound(latency)
			}
			if lead := kv.GetTime(f.group.storedBound).Sub(f.wallTime); lead < time.Second {
				t.Errorf("%s: lead=%v: expected at least the latency of 1s", name, lead)
			}
		})
	}
}

func TestTS2TimestampsIncreaseUnderAnyClock(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 2))
	steps := []time.Duration{0, 0, 0, time.Microsecond, time.Second, -time.Hour, 24 * time.Hour, -24 * time.Hour}
	for range 20_000 {
		f.wallTime = f.wallTime.Add(steps[random.IntN(len(steps))])
		if random.IntN(50) == 0 {
			f.failOver()
		}
		lowerTS := f.oracle.Refresh()
		count := 1 + random.Uint32N(MaxCount)
		if f.getTimestamps(count); f.lastTS-uint64(count) < lowerTS {
			t.Fatalf(
				"Refresh returned %d, which is not below the later timestamp %d",
				lowerTS,
				f.lastTS-uint64(count)+1,
			)
		}
	}
}

func TestTS1DeposedOracleIssuesNothing(t *testing.T) {
	f := newFixture(t)
	f.getTimestamps(1)
	oldOracle, oldGroup, failureCount := f.oracle, f.group, 0
	f.failOver()
	receive := func(lastTS kv.Timestamp, err error) {
		if lastTS == 0 && errors.Is(err, errDeposed) {
			failureCount++
		}
	}
	oldOracle.GetTimestamps(1, receive)
	f.wallTime = f.wallTime.Add(time.Minute)
	oldOracle.GetTimestamps(1, receive)
	if oldGroup.commitBounds(); failureCount != 2 {
		t.Errorf("%d of 2 requests failed, below and above the bound", failureCount)
	}
}

func TestAdvanceSurvivesFailover(t *testing.T) {
	f := newFixture(t)
	minimumTS := kv.NewTimestamp(f.wallTime.Add(time.Hour))
	f.oracle.Advance(minimumTS, func(kv.Timestamp, error) { f.failOver() })
	f.group.commitBounds()
	if f.getTimestamps(1); f.lastTS <= minimumTS {
		t.Errorf("timestamp=%d, expected more than %d", f.lastTS, minimumTS)
	}
}

func TestBadArgumentsAndExcessWaitersAreRefused(t *testing.T) {
	f, codeCounts := newFixture(t), map[pb.Code]int{}
	receive := func(_ kv.Timestamp, err error) { codeCounts[kv.ConvertError(err).Code]++ }
	f.oracle.GetTimestamps(0, receive)
	f.oracle.GetTimestamps(MaxCount+1, receive)
	f.oracle.Advance(1<<63, receive)
	for range maxWaiterCount + 1 {
		f.oracle.GetTimestamps(1, receive)
	}
	if codeCounts[pb.Code_CODE_INVALID_ARGUMENT] != 3 || codeCounts[pb.Code_CODE_OVERLOADED] != 1 {
		t.Errorf("errors=%v, expected 3 invalid arguments and 1 overload", codeCounts)
	}
}

// The stored bound is lowered after a write that was pending at the stop, so that write must not count.
func TestResumedOracleIssuesNothingAboveTheLoweredBound(t *testing.T) {
	for _, hasPendingWrite := range []bool{false, true} {
		f := newFixture(t)
		f.getTimestamps(1)
		if f.wallTime = f.wallTime.Add(300 * time.Millisecond); hasPendingWrite {
			f.oracle.Refresh()
		}
		loweredBound := f.oracle.StopAllocation(errDeposed)
		f.group.pending = append(f.group.pending, func() { f.group.storedBound = loweredBound })
		f.oracle.GetTimestamps(1, func(_ kv.Timestamp, err error) {
			if !errors.Is(err, errDeposed) {
				t.Errorf("err=%v while stopped: expected %v", err, errDeposed)
			}
		})
		f.oracle.ResumeAllocation()
		if !f.getTimestamps(1) {
			t.Errorf("has_pending_write=%t: the first request did not wait for a new bound", hasPendingWrite)
		}
		f.failOver()
		f.getTimestamps(1)
	}
}
