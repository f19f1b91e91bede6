// Package requestcost bounds the round trips, commands, Raft messages and frames of single operations, in virtual time.
package requestcost
