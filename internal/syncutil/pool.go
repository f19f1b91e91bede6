package syncutil

import "sync"

// Pool is a typed sync.Pool. Its zero value is ready for use.
type Pool[T any] struct{ pool sync.Pool }

// Get returns a value as it was passed to Put, or a new zero value.
func (p *Pool[T]) Get() *T {
	if value, isReused := p.pool.Get().(*T); isReused {
		return value
	}
	return new(T)
}

// Put makes value available to Get.
func (p *Pool[T]) Put(value *T) { p.pool.Put(value) }
