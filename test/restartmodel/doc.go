// Package restartmodel checks the restart rules of internal/multiraft on an abstract Raft group. It explores every interleaving
// of one entry's replication, one rival election, restarts, old disks and fences, up to a bound on each fault.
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
// It omits concurrent membership changes, two candidates in one term, the lifting of fences, the lowering of vote floors, and the end of
// the wait for a lost voter. The tests of internal/multiraft and the simulation cover those.
package restartmodel
