package client

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/perkv/perkv/internal/kv"
)

type tokenKind uint8

const (
	tokenKindTransaction tokenKind = iota + 1 // key is the primary and id the start timestamp.
	tokenKindBatch                            // key is the anchor and id the batch id.
)

// A token's text is the unpadded URL-safe base64 of: version, kind, cluster id, id, key, CRC-32 of all of these.
// Version 2 has commitFloorTS before the key. A token without a commitFloorTS is written as version 1.
const (
	tokenVersion      = 1
	floorTokenVersion = 2
	tokenFloorSize    = 8
	tokenHeaderSize   = 1 + 1 + 8 + 8
	tokenChecksumSize = 4
)

// CommitToken identifies a transaction or batch for ResolveCommit. It is comparable, marshals to text and works in any
// process that is connected to the same cluster. It contains one key of the transaction.
type CommitToken struct {
	kind      tokenKind
	clusterID uint64
	id        kv.Timestamp
	key       string

	commitFloorTS kv.Timestamp // If not 0, it exceeds id and is below the commit timestamp. The retention counts from it.
}

func (c *Client) newCommitToken(kind tokenKind, key []byte, id kv.Timestamp) CommitToken {
	return CommitToken{kind: kind, clusterID: c.getClusterID(), id: id, key: string(key)}
}

// String returns the text form.
func (t CommitToken) String() string {
	data := binary.BigEndian.AppendUint64([]byte{tokenVersion, byte(t.kind)}, t.clusterID)
	data = binary.BigEndian.AppendUint64(data, t.id)
	if t.commitFloorTS != 0 {
		data[0] = floorTokenVersion
		data = binary.BigEndian.AppendUint64(data, t.commitFloorTS)
	}
	data = append(data, t.key...)
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data)))
}

// MarshalText implements encoding.TextMarshaler.
func (t CommitToken) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler. Damaged text yields ErrInvalidArgument.
func (t *CommitToken) UnmarshalText(text []byte) error {
	data, err := base64.RawURLEncoding.Strict().AppendDecode(nil, text)
	if err != nil || len(data) < tokenHeaderSize+tokenChecksumSize {
		return newError(ErrInvalidArgument, "%.64q is not a commit token", text)
	}
	body, checksum := data[:len(data)-tokenChecksumSize], data[len(data)-tokenChecksumSize:]
	if crc32.ChecksumIEEE(body) != binary.BigEndian.Uint32(checksum) {
		return newError(ErrInvalidArgument, "commit token %.64q has a wrong checksum: it is truncated or altered", text)
	}
	var commitFloorTS kv.Timestamp
	key := body[tokenHeaderSize:]
	if body[0] == floorTokenVersion && len(key) >= tokenFloorSize {
		commitFloorTS, key = binary.BigEndian.Uint64(key), key[tokenFloorSize:]
	} else if body[0] != tokenVersion {
		return newError(ErrInvalidArgument, "commit token has version %d and %d bytes: expected a token of version %d or %d",
			body[0], len(data), tokenVersion, floorTokenVersion)
	}
	*t = CommitToken{
		kind:      tokenKind(body[1]),
		clusterID: binary.BigEndian.Uint64(body[2:]),
		id:        binary.BigEndian.Uint64(body[10:]),
		key:       string(key),

		commitFloorTS: commitFloorTS,
	}
	return nil
}

// ResolveCommit returns the final outcome of the transaction or batch of token. One that is still undecided is rolled
// back, so after committed == false it is safe to repeat the work. If the token is older than the cluster's outcome
// retention, 24 hours by default, and no record of a commit remains, the error is ErrSnapshotTooOld. So it is for a token of a
// cluster that this one has replaced by a promotion.
func (c *Client) ResolveCommit(ctx context.Context, token CommitToken) (commitTS Timestamp, committed bool, err error) {
	if err := c.checkOpen(); err != nil {
		return 0, false, err
	}
	if token.kind != tokenKindTransaction && token.kind != tokenKindBatch {
		return 0, false, newError(ErrInvalidArgument, "commit token is empty or has the unknown kind %d", token.kind)
	}
	if slices.Contains(c.connection.Meta.GetCluster().Lineage.GetReplacedClusterIds(), token.clusterID) {
		return 0, false, newError(ErrSnapshotTooOld, "commit token belongs to cluster %016x, which a promotion has replaced: "+
			"its outcome is unknown, so read the keys that it wrote", token.clusterID)
	}
	if err := c.checkClusterID("commit token", token.clusterID); err != nil {
		return 0, false, err
	}
	// A rollback record at a future timestamp would abort the transaction that later starts there.
	if err := c.connection.Meta.ValidateTimestamp(ctx, max(token.id, token.commitFloorTS)); err != nil {
		return 0, false, convertError(err)
	}
	var ts kv.Timestamp
	if token.kind == tokenKindBatch {
		ts, _, err = c.connection.Coordinator.ResolveBatch(ctx, []byte(token.key), token.id)
	} else {
		ts, err = c.connection.Coordinator.ResolveCommitAbove(ctx, []byte(token.key), token.id, token.commitFloorTS)
	}
	return Timestamp(ts), ts != 0, convertError(err)
}
