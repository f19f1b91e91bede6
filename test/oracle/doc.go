// Package oracle tests the timestamp path of whole clusters: real-time order, round trips, pacing and relays.
package oracle
