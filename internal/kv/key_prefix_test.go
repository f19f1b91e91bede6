package kv

import (
	"bytes"
	"slices"
	"testing"
)

func TestPrefixedKeysSortLikeTheirBytes(t *testing.T) {
	var keys [][]byte
	for size := range 19 {
		for _, lastByte := range []byte{0, 1, 0xff} {
			keys = append(keys, append(make([]byte, size), lastByte), append(bytes.Repeat([]byte{1}, size), lastByte))
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	keys = slices.CompactFunc(keys, bytes.Equal)
	var evenKeys []PrefixedKey
	for index := 0; index < len(keys); index += 2 {
		evenKeys = append(evenKeys, NewPrefixedKey(keys[index]))
	}
	if index := FindFloorIndex(evenKeys, nil); index != -1 {
		t.Errorf("floor_index=%d for the empty key: expected -1", index)
	}
	for index, key := range keys {
		if floorIndex := FindFloorIndex(evenKeys, key); floorIndex != index/2 {
			t.Errorf("floor_index=%d for key=%x: expected %d", floorIndex, key, index/2)
		}
		for otherIndex, otherKey := range keys {
			if prefixed := NewPrefixedKey(key); prefixed.IsBefore(new(NewPrefixedKey(otherKey))) != (index < otherIndex) {
				t.Errorf("key=%x other_key=%x: expected is_before=%t", key, otherKey, index < otherIndex)
			}
		}
	}
}
