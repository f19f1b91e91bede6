// Package hotkeys runs the contended transfers of a large wallet mix at their absolute rates, in virtual time, on a
// network with the latencies of separate machines. See journal/hot-keys.md.
package hotkeys
