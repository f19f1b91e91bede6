// Package restartmodel checks the restart rules of internal/multiraft on an abstract Raft group. It explores every interleaving
// of one entry's replication, one rival election, restarts, old disks, fences and lost voters, up to a bound on each fault.
//
// Voter 0 leads the first term, and may commit without its own sync. A violation is a state in which the entry is committed and
// a majority has elected a candidate that lacks it. Any message may be lost, or delayed for any time.
//
// The model permits more than the implementation, which keeps the state small:
//   - All later terms are one value, so a promise rejects the first leader but no candidate.
//   - Only a fence detects an old disk. A disk that is detected in another way, or is empty, is a voter that takes no step.
//   - A restarted voter collects either responses or promises, although the implementation has a response before each promise.
//   - An old disk may precede the split or the change that made the group large. Its voter then knows no other voter as such.
//
// Only the models with a lost voter or repeated queries lift fences and lower vote floors. All omit concurrent membership changes, two
// candidates in one term, and a leader that the disk does not list. The tests of internal/multiraft and the simulation cover those. A
// second model checks when a stop record is valid.
package restartmodel
