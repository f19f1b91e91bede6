package kv

import "time"

// MaxHoldLead bounds the time by which a hold may precede its timestamp. It rejects a Unix time in nanoseconds.
const MaxHoldLead = 366 * 24 * time.Hour

// GetHoldLead returns the time until the TTL of a hold at ts starts. currentTS is the oracle's timestamp.
//
// The TTL of an issued timestamp starts at once. A later one, or one without a counter, stands for a time. Its TTL starts when both the
// oracle and the local clock have reached it, because the oracle stays ahead of the clocks after a clock error.
func GetHoldLead(ts, currentTS Timestamp) time.Duration {
	heldTime := GetTime(ts)
	if ts <= currentTS && ts != NewTimestamp(heldTime) {
		return 0
	}
	return min(max(heldTime.Sub(GetTime(currentTS)), time.Until(heldTime), 0), MaxHoldLead)
}
