package process

// AdviseHugePages does nothing: macOS has no transparent huge pages.
func AdviseHugePages(int64) {}
