//go:build cgo

package engine

// isCacheInGoHeap is false, because Pebble takes blocks and memtables from malloc whenever cgo is enabled.
const isCacheInGoHeap = false
