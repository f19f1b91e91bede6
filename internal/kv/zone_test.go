package kv

import "testing"

func TestNormalizeZoneEquatesOnlySpellings(t *testing.T) {
	for pair, expected := range map[[2]string]bool{
		{"zone-a", " Zone_A\r"}: true, {"zone1", "zone-1"}: true, {"rack 1.11", "rack1-11"}: true,
		{"rack1-11", "rack11-1"}: false, {"zone-a", "zone-b"}: false, {"зона-а", "зона-б"}: false,
	} {
		if isEqual := NormalizeZone(pair[0]) == NormalizeZone(pair[1]); isEqual != expected {
			t.Errorf("%q: is_equal=%t: expected %t", pair, isEqual, expected)
		}
	}
}
