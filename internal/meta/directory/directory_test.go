package directory

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

func newReport(rangeID uint64, startKey, endKey string, version, term uint64, voters ...kv.NodeID) *pb.RangeReport {
	return &pb.RangeReport{Term: term, Range: &pb.RangeDescriptor{
		RangeId: rangeID, StartKey: []byte(startKey), EndKey: []byte(endKey), Version: version,
		Membership: kv.NewMembership(voters...),
	}}
}

func checkRanges(t *testing.T, ranges []*Range, expected string) {
	t.Helper()
	var parts []string
	for _, r := range ranges {
		parts = append(parts, fmt.Sprintf("%d:%s-%s", r.Descriptor.RangeId, r.Descriptor.StartKey, r.Descriptor.EndKey))
	}
	if actual := fmt.Sprint(parts); actual != expected {
		t.Errorf("ranges=%s, expected %s", actual, expected)
	}
}

func TestPartlyReportedSplitKeepsServingOldSpan(t *testing.T) {
	var d Directory
	d.AddReport(newReport(1, "", "", 1, 5, 1, 2, 3), 1, time.Time{})
	d.AddReport(newReport(2, "g", "p", 2, 5, 1, 2, 3), 1, time.Time{})
	d.AddReport(newReport(1, "", "", 1, 9, 1, 2, 3), 2, time.Time{})
	checkRanges(t, d.LocateRanges(nil, 9, false), "[1:-g 2:g-p 1:p-]")
	if d.IsComplete() {
		t.Error("the directory is complete although the split is reported only in part")
	}
	d.AddReport(newReport(1, "", "g", 2, 5, 1, 2, 3), 1, time.Time{})
	d.AddReport(newReport(3, "p", "", 2, 5, 1, 2, 3), 1, time.Time{})
	checkRanges(t, d.LocateRanges(nil, 9, true), "[3:p- 2:g-p 1:-g]")
	if !d.IsComplete() || d.IsStoreUnused(1) || !d.IsStoreUnused(4) {
		t.Error("expected a complete directory that uses store 1 and not store 4")
	}
}

func TestLocateStopsAtUnreportedSpans(t *testing.T) {
	var d Directory
	for index, bounds := range [][2]string{{"b", "d"}, {"d", "f"}, {"h", "k"}} {
		d.AddReport(newReport(uint64(index+1), bounds[0], bounds[1], 5, 5, 1), 1, time.Time{})
	}
	checkRanges(t, d.LocateRanges([]byte("c"), 9, false), "[1:b-d 2:d-f]")
	checkRanges(t, d.LocateRanges([]byte("c"), 1, false), "[1:b-d]")
	checkRanges(t, d.LocateRanges([]byte("f"), 9, false), "[]")
	checkRanges(t, d.LocateRanges([]byte("f"), 9, true), "[2:d-f 1:b-d]")
	checkRanges(t, d.LocateRanges([]byte("d"), 9, true), "[1:b-d]")
	checkRanges(t, d.LocateRanges([]byte("h"), 9, true), "[]")
	checkRanges(t, d.LocateRanges(nil, 9, true), "[]")
	checkRanges(t, d.ListRanges([]byte("e"), 9), "[2:d-f 3:h-k]")
}

func TestNewLeaderInheritsLoadBriefly(t *testing.T) {
	var d Directory
	now, report := time.Unix(1e9, 0), newReport(1, "", "", 1, 5, 1, 2, 3)
	report.Load = 1000
	d.AddReport(report, 1, now)
	d.AddReport(newReport(1, "", "", 1, 6, 1, 2, 3), 2, now)
	entry := d.FindRange(nil)
	if early, late := entry.GetLoad(now), entry.GetLoad(now.Add(loadInheritanceDuration)); early != 1000 || late != 0 {
		t.Errorf("load=%v and later %v, expected 1000 and 0", early, late)
	}
}

// TestOP6AnyReportOrderGivesNewestDescriptors delivers a history of splits, moves and elections in random order.
func TestOP6AnyReportOrderGivesNewestDescriptors(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		current := []*pb.RangeReport{newReport(1, "", "", 1, 5, 1, 2, 3)}
		history := slices.Clone(current)
		for range 40 {
			index := random.IntN(len(current))
			old, key := current[index], string(rune('a'+random.IntN(26)))
			next := newReport(
				old.Range.RangeId,
				string(old.Range.StartKey),
				string(old.Range.EndKey),
				old.Range.Version,
				old.Term,
			)
			next.Range.Membership = old.Range.Membership
			switch choice := random.IntN(3); {
			case choice == 0 && kv.ContainsKey(old.Range, []byte(key)) && key != string(old.Range.StartKey):
				right := newReport(uint64(len(current)+1), key, string(old.Range.EndKey), old.Range.Version+1, 5)
				right.Range.Membership = old.Range.Membership
				next.Range.EndKey, next.Range.Version = []byte(key), old.Range.Version+1
				current, history = slices.Insert(current, index+1, right), append(history, right)
			case choice == 1:
				next.Range.Membership = kv.NewMembership(1, 2, kv.NodeID(3+random.IntN(3)))
				next.Range.Membership.Version = old.Range.Membership.Version + 1
			default:
				next.Term++
			}
			current[index], history = next, append(history, next)
		}
		var d Directory
		for _, index := range slices.Concat(random.Perm(len(history)), random.Perm(len(history))[:10]) {
			d.AddReport(history[index], kv.NodeID(1+history[index].Term%2), time.Time{})
		}
		ranges, onStore3Count := d.ListAllRanges(), 0
		if !slices.EqualFunc(ranges, current, func(r *Range, report *pb.RangeReport) bool {
			return r.Descriptor.String() == report.Range.String() && r.Term == report.Term
		}) {
			t.Fatalf("seed=%d: the directory differs from %v", seed, current)
		}
		for _, entry := range ranges {
			if slices.Contains(entry.Voters, 3) {
				onStore3Count++
			}
		}
		summary := d.GetSummary(3, map[kv.NodeID]bool{1: true, 4: true, 5: true})
		if summary != (Summary{len(current), len(current), onStore3Count, true}) ||
			d.GetStoreCounts(3).ReplicaCount != onStore3Count ||
			d.GetStoreCounts(1).LeaderCount+d.GetStoreCounts(2).LeaderCount != len(current) {
			t.Fatalf("seed=%d: summary=%+v for %d ranges, %d on store 3", seed, summary, len(current), onStore3Count)
		}
	}
}

func TestCoverageFindsFirstGap(t *testing.T) {
	const keyCount = 12
	encodeKey := func(index int) []byte { return bytes.Repeat([]byte("k"), index%keyCount) }
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		var coverage Coverage
		isCovered := make([]bool, keyCount)
		for range 10 {
			start, end := random.IntN(keyCount), 1+random.IntN(keyCount)
			coverage.AddSpan(encodeKey(start), encodeKey(end))
			for index := start; index < end; index++ {
				isCovered[index] = true
			}
			gap, gapIndex := coverage.FindGap(), slices.Index(isCovered, false)
			if (gap == nil) != (gapIndex < 0) || gap != nil && len(gap.StartKey) != gapIndex {
				t.Fatalf("seed=%d: gap=%v for covered keys %v", seed, gap, isCovered)
			}
		}
	}
}

func BenchmarkDirectory(b *testing.B) {
	const rangeCount, storeCount = 150_000, 1000
	var d Directory
	reports, isUp := make([]*pb.RangeReport, rangeCount), map[kv.NodeID]bool{}
	for index := range reports {
		start, end := binary.BigEndian.AppendUint64(
			nil,
			uint64(index),
		), binary.BigEndian.AppendUint64(
			nil,
			uint64(index+1),
		)
		nodeID := kv.NodeID(1 + index%storeCount)
		reports[index], isUp[nodeID] = newReport(
			uint64(index+1),
			string(start),
			string(end),
			9,
			5,
			nodeID,
			nodeID+1,
			nodeID+2,
		), true
		d.AddReport(reports[index], nodeID, time.Time{})
	}
	for name, run := range map[string]func(){
		"AddReport":     func() { d.AddReport(reports[rand.IntN(rangeCount)], 1, time.Time{}) },
		"LocateRanges":  func() { d.LocateRanges(reports[rand.IntN(rangeCount)].Range.StartKey, 8, false) },
		"GetSummary":    func() { d.GetSummary(3, isUp) },
		"ListAllRanges": func() { d.ListAllRanges() },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				run()
			}
		})
	}
}

func TestRepeatedReportUpdatesTheSizeAndLoadOfANewEntry(t *testing.T) {
	var d Directory
	report := newReport(1, "", "", 1, 5, 1, 2, 3)
	d.AddReport(report, 1, time.Time{})
	first := d.FindRange(nil)
	report.SizeBytes, report.Load = 7, 1000
	d.AddReport(report, 1, time.Time{})
	if second := d.FindRange(nil); second.SizeBytes != 7 || second.Load != 1000 || first.Load != 0 {
		t.Errorf("size_bytes=%d load=%v first_load=%v, expected 7, 1000 and 0", second.SizeBytes, second.Load, first.Load)
	}
	if counts := d.GetStoreCounts(1); counts != (StoreCounts{ReplicaCount: 1, LeaderCount: 1}) {
		t.Errorf("counts=%+v, expected one replica and one leader", counts)
	}
}

func TestHasGapUntilEveryKeyIsReported(t *testing.T) {
	var d Directory
	for index, bounds := range [][2]string{{"p", ""}, {"", "g"}, {"g", "p"}} {
		if !d.HasGap() {
			t.Fatalf("HasGap is false after %d reports: expected true", index)
		}
		d.AddReport(newReport(uint64(index+1), bounds[0], bounds[1], 2, 5, 1), 1, time.Time{})
	}
	if d.HasGap() {
		t.Error("HasGap is true: expected false")
	}
}
