// Package health decides which nodes are slow: they respond, but much later than the other nodes do.
//
// Each node measures with Samplers and RoundTripMeters. FindOutliers compares the measurements of one instant, and a
// Tracker turns its results into verdicts with hysteresis. The package performs no I/O and reads no clock. A verdict
// affects only which replica leads or is queried first, and never safety. See journal/node-health.md.
//
// Invariants:
//  1. Every comparison is relative to other nodes, so a delay that affects all nodes makes none of them slow.
//  2. The measurements of one node cannot make another node slow.
//  3. Of three or more nodes, a verdict is added only while fewer than half would avoid leadership, apart from Tracker.HasOneLeader.
package health
