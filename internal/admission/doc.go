// Package admission decides when work may start, and divides the memory of a process. It performs no I/O.
//
// A store has one [Load]. Its [Shedder] rejects new work while that is too high, and its [LowPriorityScheduler] gives
// low-priority work a bounded share through two [Pacer] queues. A client has one [Limiter], which queues new work once a
// store has rejected some. [GetMemoryShares] sizes each [MemoryBudget] and [MemoryQueue] of a node, and a front end
// has a [StreamBudget]. [GetPauseFactor] gives background work its share of the processors.
//
// Invariants:
//  1. Load never causes the rejection of a step that continues admitted work of normal priority.
//  2. A wait for a key, a range or a share of low-priority work is not overload, and delays no unrelated call.
//  3. Work of low priority waits before it takes a latch, and progresses under any load.
//  4. Every queue is bounded.
package admission
