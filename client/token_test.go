package client

import (
	"bytes"
	"errors"
	"testing"
)

func TestCommitTokenDetectsDamage(t *testing.T) {
	token := CommitToken{kind: tokenKindBatch, clusterID: 7, id: 1 << 60, key: "anchor\x00\xff"}
	text, _ := token.MarshalText()
	var decoded CommitToken
	if err := decoded.UnmarshalText(text); err != nil || decoded != token {
		t.Fatalf("decoded=%#v err=%v: expected %#v", decoded, err, token)
	}
	for i := range text {
		altered := bytes.Clone(text)
		altered[i] ^= 1
		for _, damaged := range [][]byte{altered, text[:i]} {
			if err := decoded.UnmarshalText(damaged); !errors.Is(err, ErrInvalidArgument) {
				t.Errorf("%q: err=%v: expected ErrInvalidArgument", damaged, err)
			}
		}
	}
}
