package process

import "golang.org/x/sys/unix"

// YieldCPU lets the threads that wait for the calling thread's CPU run first. Without one, it takes under a microsecond.
// The thread keeps its processor: a handover to another thread would add to the run queues.
func YieldCPU() { _, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }
