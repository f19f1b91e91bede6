package process

// AdviseHugePages does nothing: macOS has no transparent huge pages.
func AdviseHugePages(int64) HeapRegion { return HeapRegion{} }

// HeapRegion is empty on macOS.
type HeapRegion struct{}

// PrefaultGrowth does nothing: macOS has no advice that faults pages in.
func (HeapRegion) PrefaultGrowth(int64) {}
