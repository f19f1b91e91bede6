//go:build !cgo

package engine

// isCacheInGoHeap is true, because Pebble allocates blocks and memtables with make.
const isCacheInGoHeap = true
