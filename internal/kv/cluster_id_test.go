package kv_test

import (
	"testing"

	"github.com/perkv/perkv/internal/kv"
)

func TestParseClusterID(t *testing.T) {
	for _, text := range []string{"00000000000000ab", " 00000000000000AB\n", "0x00000000000000ab", "0X00000000000000AB"} {
		if clusterID, err := kv.ParseClusterID(text); err != nil || clusterID != 0xab {
			t.Errorf("%q gave cluster_id=%x and the error %v: expected ab", text, clusterID, err)
		}
	}
	for _, text := range []string{"0x", "ab", "0x000000000000ab", "0000000000000000", "00000000000000abc", "00000000000000ag"} {
		if clusterID, err := kv.ParseClusterID(text); err == nil {
			t.Errorf("%q gave cluster_id=%x: expected an error", text, clusterID)
		}
	}
}
