// Package attestation tests the reads that a client confirms with a range's followers: their safety under a deposed leader,
// and their latency with faulty followers, in virtual time.
package attestation
