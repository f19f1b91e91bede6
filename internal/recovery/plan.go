// Package recovery implements `perkv recover`, which brings back ranges and the meta group after a majority of their disks is lost
// for good. It acts only on an operator's word, because the lost disks may have had the only copies of acknowledged commits.
//
// Invariants:
//  1. A lost node is fenced, durably, before any survivor changes.
//  2. A group that has lost its majority is replaced by one with new ids, and never continued.
//  3. Each step is idempotent, and leaves a state from which the same command, or a new plan, continues.
//  4. No transaction that started before the rebuild commits after the search for incomplete ones has begun.
//  5. The report follows from the ranges' own records, so a repetition or a later plan can produce it.
package recovery

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// maxPlanSize bounds what ReadPlan reads.
const maxPlanSize = 256 << 20

// Plan lists the ranges that replace those without a majority. Its JSON form is the file of `perkv recover plan`.
type Plan struct {
	ClusterID       string         `json:"cluster_id"`
	Epoch           uint32         `json:"epoch"` // The store epoch after the recovery.
	LostStoreIDs    []kv.NodeID    `json:"lost_store_ids"`
	RetiredRangeIDs []kv.RangeID   `json:"retired_range_ids"` // Ascending. Every replica of these ranges is deleted.
	Ranges          []PlannedRange `json:"ranges"`            // In key order.
	// ExcludedReplicas belong to live ranges, and supply keys that those ranges no longer hold.
	ExcludedReplicas []Replica `json:"excluded_replicas,omitempty"`
	// Unfinished is not nil if the previous recovery has not finished. It may have rebuilt spans that Ranges lacks.
	Unfinished *Bounds `json:"unfinished_recovery"`
	// FirstUnreportedEpoch is the lowest epoch among the unfinished recoveries, if meta has recorded it.
	FirstUnreportedEpoch uint32   `json:"first_unreported_epoch,omitempty"`
	Warnings             []string `json:"warnings"`
	Digest               uint64   `json:"digest,string"` // Of the other fields.
}

// Replica identifies one replica of a range.
type Replica struct {
	RangeID   kv.RangeID   `json:"range_id"`
	ReplicaID kv.ReplicaID `json:"replica_id,string"`
}

// Bounds are the lowest CompleteTS and the lowest LastCommitTS of some PlannedRanges.
type Bounds struct {
	CompleteTS   kv.Timestamp `json:"complete_ts,string"`
	LastCommitTS kv.Timestamp `json:"last_commit_ts,string"`
}

// PlannedRange is a new range, and the span of data in doubt.
type PlannedRange struct {
	StartKey Key       `json:"start_key"`
	EndKey   Key       `json:"end_key"` // Exclusive. Empty means unbounded.
	StoreID  kv.NodeID `json:"store_id"`
	// IsEmpty means that no replica has survived, so every key of the span is lost.
	IsEmpty bool `json:"is_empty"`
	// IsLive occurs only in a Report. The span was not rebuilt, but may have lost the commit of a transaction whose primary key was.
	IsLive bool `json:"is_live,omitempty"`
	// SourceRangeID is the range whose replica on StoreID supplies the data. For an empty range, it is the one that meta last had
	// at StartKey, or 0.
	SourceRangeID kv.RangeID `json:"source_range_id"`
	LastTerm      uint64     `json:"last_term"` // Of the source's log.
	LastIndex     uint64     `json:"last_index"`
	// ReplacedIndex, if not 0, is the index from which the source's log is void, because a later term has committed an entry there.
	ReplacedIndex uint64 `json:"replaced_index,omitempty"`
	// IsSourceMember means that the source belongs to a live range, has missed its split, and gets a snapshot after the rebuild.
	IsSourceMember bool `json:"is_source_member,omitempty"`
	// CompleteTS is the timestamp up to which the source has every commit of the span. It is 0 for an empty range. The rebuild may raise
	// it and LastCommitTS, because a store that waits for meta has not replayed its log.
	CompleteTS kv.Timestamp `json:"complete_ts,string"`
	// LastCommitTS is the highest timestamp of a commit or an idle mark that the source has applied. A
	// transaction whose lock it lacks commits later.
	LastCommitTS kv.Timestamp `json:"last_commit_ts,string"`
}

// Key is a key that JSON shows with the escape sequences of listings.
type Key []byte

// String implements fmt.Stringer.
func (k Key) String() string { return admin.EscapeBytes(k) }

// MarshalText implements encoding.TextMarshaler.
func (k Key) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *Key) UnmarshalText(text []byte) (err error) {
	*k, err = admin.UnescapeBytes(string(text))
	return err
}

func (r PlannedRange) getDescriptor() *pb.RangeDescriptor {
	return &pb.RangeDescriptor{StartKey: r.StartKey, EndKey: r.EndKey}
}

// FormatSpan returns the span of r as text.
func (r PlannedRange) FormatSpan() string {
	if len(r.EndKey) == 0 {
		return fmt.Sprintf("[%.64q, max)", []byte(r.StartKey))
	}
	return fmt.Sprintf("[%.64q, %.64q)", []byte(r.StartKey), []byte(r.EndKey))
}

// getBounds covers the spans of p and of an unfinished recovery. Neither bound exceeds maxTS.
func (p *Plan) getBounds(maxTS kv.Timestamp) Bounds {
	bounds := Bounds{maxTS, maxTS}
	if p.Unfinished != nil {
		bounds = Bounds{min(maxTS, p.Unfinished.CompleteTS), min(maxTS, p.Unfinished.LastCommitTS)}
	}
	return bounds.includeRanges(p.Ranges)
}

// includeRanges returns b, lowered to the bounds of ranges.
func (b Bounds) includeRanges(ranges []PlannedRange) Bounds {
	for _, planned := range ranges {
		b = Bounds{min(b.CompleteTS, planned.CompleteTS), min(b.LastCommitTS, planned.LastCommitTS)}
	}
	return b
}

// getFirstEpoch returns the lowest epoch whose spans the report of p lists.
func (p *Plan) getFirstEpoch() uint32 {
	if p.Unfinished == nil {
		return p.Epoch
	}
	return cmp.Or(p.FirstUnreportedEpoch, p.Epoch-1)
}

func (p *Plan) computeDigest() uint64 {
	unsigned := *p
	unsigned.Digest = 0
	encoded, _ := json.Marshal(unsigned) // No field can fail.
	sum := sha256.Sum256(encoded)
	return binary.LittleEndian.Uint64(sum[:])
}

// WriteTo implements io.WriterTo.
func (p *Plan) WriteTo(output io.Writer) (int64, error) {
	encoded, err := json.MarshalIndent(p, "", "  ")
	if err != nil {
		return 0, err
	}
	size, err := output.Write(append(encoded, '\n'))
	return int64(size), err
}

// ReadPlan decodes what WriteTo wrote. It rejects a plan whose values were changed, but not one that was only reformatted.
func ReadPlan(input io.Reader) (*Plan, error) {
	content, err := io.ReadAll(io.LimitReader(input, maxPlanSize))
	if err != nil {
		return nil, err
	}
	decoder, plan := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(content, []byte("\xef\xbb\xbf")))), &Plan{}
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(plan); err != nil {
		return nil, fmt.Errorf("expected the output file of `perkv recover plan`: %w", err)
	}
	if decoder.More() || plan.Digest != plan.computeDigest() {
		return nil, errors.New("the plan was edited or is corrupt, because its digest does not match: run `perkv recover plan` again")
	}
	return plan, nil
}

// checkCurrent returns an error that names the first difference between p and current, a plan for the same lost stores. The
// timestamps may differ, because those of p still hold for equal logs.
func (p *Plan) checkCurrent(current *Plan) error {
	describe := func(ranges []PlannedRange, index int) string {
		switch {
		case index >= len(ranges):
			return "no further range"
		case ranges[index].IsEmpty:
			return fmt.Sprintf("%s empty on store %d", ranges[index].FormatSpan(), ranges[index].StoreID)
		}
		r := ranges[index]
		return fmt.Sprintf("%s from range %d on store %d at term %d, index %d", r.FormatSpan(), r.SourceRangeID, r.StoreID, r.LastTerm, r.LastIndex)
	}
	for index := range max(len(p.Ranges), len(current.Ranges)) {
		planned, actual := describe(p.Ranges, index), describe(current.Ranges, index)
		if planned != actual || !bytes.Equal(p.Ranges[index].StartKey, current.Ranges[index].StartKey) ||
			!bytes.Equal(p.Ranges[index].EndKey, current.Ranges[index].EndKey) {
			return newStaleError("it has %s, and the stores now yield %s", planned, actual)
		}
	}
	if planned, actual := fmt.Sprint(p.RetiredRangeIDs), fmt.Sprint(current.RetiredRangeIDs); planned != actual {
		return newStaleError("it retires the ranges %.200s, and those without a majority are now %.200s", planned, actual)
	}
	return nil
}

func newStaleError(format string, arguments ...any) error {
	return fmt.Errorf("the plan is stale: %s: run `perkv recover plan` again", fmt.Sprintf(format, arguments...))
}
