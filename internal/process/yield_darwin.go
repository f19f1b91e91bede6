package process

// YieldCPU does nothing on macOS, where only the C library has sched_yield.
func YieldCPU() {}
