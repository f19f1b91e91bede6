package mvcc

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// An outcome record has the key and value:
//
//	key:   columnOutcome, the bucket of the commit timestamp, then a record key's user key and suffix
//	value: commit timestamp - id, then the batch's sequence unless that is 0
//
// The user key is the primary key, and the suffix holds the id: a start timestamp or a batch id. The bucket precedes the
// user key, so writes go to the newest buckets only, and one range deletion expires a bucket of all ranges.
const (
	// outcomeBucketShift gives a bucket 2^22 ms, about 70 minutes.
	outcomeBucketShift = kv.LogicalBits + 22
	outcomeBucketCount = 1 << (64 - outcomeBucketShift)

	// A bucket is encoded in big-endian digits. Each has bucketDigitMarker added, so none needs escaping.
	bucketDigitCount  = 4
	bucketDigitBits   = 6
	bucketDigitMarker = 1 << bucketDigitBits
)

// outcomeBucket identifies an interval of commit timestamps.
type outcomeBucket uint32

func getOutcomeBucket(commitTS kv.Timestamp) outcomeBucket {
	return outcomeBucket(commitTS >> outcomeBucketShift)
}

func (b outcomeBucket) getStartTS() kv.Timestamp { return kv.Timestamp(b) << outcomeBucketShift }

// encodeHead returns the bytes that all keys of b start with. lastByte takes the position of a record key's column.
func (b outcomeBucket) encodeHead() (head [bucketDigitCount]byte, lastByte byte) {
	head[0] = columnOutcome
	for index := 1; index < bucketDigitCount; index++ {
		head[index] = bucketDigitMarker | byte(b>>((bucketDigitCount-index)*bucketDigitBits))%bucketDigitMarker
	}
	return head, bucketDigitMarker | byte(b)%bucketDigitMarker
}

// decodeOutcomeBucket returns the bucket of recordKey, or false if that is not a key of columnOutcome.
func decodeOutcomeBucket(recordKey []byte) (bucket outcomeBucket, isValid bool) {
	if len(recordKey) <= bucketDigitCount || recordKey[0] != columnOutcome {
		return 0, false
	}
	for _, digit := range recordKey[1 : 1+bucketDigitCount] {
		if digit>>bucketDigitBits != 1 {
			return 0, false
		}
		bucket = bucket<<bucketDigitBits | outcomeBucket(digit%bucketDigitMarker)
	}
	return bucket, true
}

// appendKey appends the key of id's outcome. prefix is that of any record of the primary key.
func (b outcomeBucket) appendKey(buffer, prefix []byte, id kv.Timestamp) []byte {
	head, lastByte := b.encodeHead()
	return appendSuffix(append(append(append(buffer, head[:]...), lastByte), prefix[1:]...), id)
}

// getBounds returns the bounds of the outcomes in b whose primary keys are in span. A nil span has all keys.
func (b outcomeBucket) getBounds(span *pb.KeySpan) keyBounds {
	head, lastByte := b.encodeHead()
	lower, upper := getColumnBounds(lastByte, span.GetStartKey(), span.GetEndKey())
	return keyBounds{slices.Concat(head[:], lower), slices.Concat(head[:], upper)}
}

// getBoundsThrough returns the bounds of all outcomes in b and in the earlier buckets.
func (b outcomeBucket) getBoundsThrough() keyBounds {
	return keyBounds{outcomeBucket(0).getBounds(nil).lower, b.getBounds(nil).upper}
}

// hasOutcomeOverlap reports whether s has a key that an outcome of span could have, in any bucket.
func (s lostSpan) hasOutcomeOverlap(span *pb.KeySpan) bool {
	first := sort.Search(outcomeBucketCount, func(bucket int) bool {
		return slices.Compare(outcomeBucket(bucket).getBounds(span).upper, s.lower) > 0
	})
	bounds := outcomeBucket(first).getBounds(span)
	return first < outcomeBucketCount && s.hasOverlap(bounds.lower, bounds.upper)
}

// Outcome is the result of a transaction or batch. Its zero value means that no commit was found.
type Outcome struct {
	CommitTS kv.Timestamp
	Sequence uint32 // The index of a batch in its commit record.
}

func (o Outcome) appendTo(buffer []byte, id kv.Timestamp) []byte {
	buffer = binary.AppendUvarint(buffer, o.CommitTS-id)
	if o.Sequence != 0 {
		buffer = binary.AppendUvarint(buffer, uint64(o.Sequence))
	}
	return buffer
}

func decodeOutcome(recordKey, value []byte) (Outcome, error) {
	_, id := splitRecordKey(recordKey)
	d := decoder{data: value}
	outcome := Outcome{CommitTS: id + d.readUvarint()}
	if len(d.data) > 0 {
		outcome.Sequence = uint32(d.readUvarint())
	}
	if bucket, _ := decodeOutcomeBucket(recordKey); bucket != getOutcomeBucket(outcome.CommitTS) {
		d.reject()
	}
	return outcome, d.getError("outcome record")
}

// outcomeEncoder converts commit records to outcome records.
type outcomeEncoder struct{ key, value []byte }

// visitOutcomes calls visit with the outcome records of record, whose key has prefix: one for each batch id and one for the
// start timestamp. The arguments of visit are valid until it returns.
func (o *outcomeEncoder) visitOutcomes(prefix []byte, record *commitRecord, visit func(recordKey, value []byte)) {
	bucket, isStartListed := getOutcomeBucket(record.commitTS), false
	visitID := func(id kv.Timestamp, sequence int) {
		o.key = bucket.appendKey(o.key[:0], prefix, id)
		o.value = Outcome{record.commitTS, uint32(sequence)}.appendTo(o.value[:0], id)
		visit(o.key, o.value)
	}
	for offset := 0; offset < len(record.batchIDs); offset += 8 {
		batchID := binary.LittleEndian.Uint64(record.batchIDs[offset:])
		isStartListed = isStartListed || batchID == record.startTS
		visitID(batchID, offset/8)
	}
	if !isStartListed {
		visitID(record.startTS, 0)
	}
}
