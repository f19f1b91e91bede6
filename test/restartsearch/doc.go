// Package restartsearch searches for lost commits and hangs around restarts, on whole clusters in virtual time.
//
// It contains none of the product's restart rules. A seed draws one short schedule inside the fault model of docs/guarantees.md:
//
//   - A rollback schedule changes a group, confines its next entries or votes to a bare majority, rolls a minority back to an earlier
//     synced state, and lets that minority meet the other voters first.
//   - A schedule of former voters finishes its changes first, and also rolls back the stores that they have replaced.
//   - An outage schedule stops, crashes and starts nodes on intact disks, between changes of the voters, and requires progress.
//
// A monitor of all Raft messages checks that a term has one leader, and that no leader of a range lacks a committed entry. Probes
// check that every node which answers a read has each acknowledged write. See docs/internals/testing.md.
package restartsearch
