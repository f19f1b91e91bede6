// Package pebblepool lets tests write Pebble's row-block tables inside testing/synctest bubbles. Import it for its side effect.
//
// Pebble's table writer takes tasks from a process-wide pool, and each task has a buffered channel on which nothing ever blocks.
// The use of a channel outside the bubble that created it is a fatal error, whereas any bubble may use a channel that was
// created outside all bubbles. This package therefore makes a goroutine outside all bubbles create the tasks.
package pebblepool

import (
	"sync"
	_ "unsafe" // For go:linkname.

	_ "github.com/cockroachdb/pebble/v2/sstable" // Initializes writeTaskPool.
)

//go:linkname writeTaskPool github.com/cockroachdb/pebble/v2/sstable.writeTaskPool
var writeTaskPool sync.Pool

func init() {
	newTask, tasks := writeTaskPool.New, make(chan any)
	if newTask == nil {
		panic("sstable.writeTaskPool.New=nil: this version of Pebble has no such pool, so update or delete package pebblepool")
	}
	go func() {
		for {
			tasks <- newTask()
		}
	}()
	writeTaskPool.New = func() any { return <-tasks }
}
