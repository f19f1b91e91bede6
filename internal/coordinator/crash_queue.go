package coordinator

import (
	"context"
	"slices"
	"sync"
)

// CrashQueue holds the crash points of a client's next commits, for a test that does not control their contexts. The zero value is
// empty. It is safe for concurrent use.
type CrashQueue struct {
	mutex  sync.Mutex
	points []CrashPoint
}

type crashQueueKey struct{}

// WithCrashQueue makes a client that is created under the returned context use queue.
func WithCrashQueue(ctx context.Context, queue *CrashQueue) context.Context {
	return context.WithValue(ctx, crashQueueKey{}, queue)
}

// GetCrashQueue returns the queue of WithCrashQueue, or nil.
func GetCrashQueue(ctx context.Context) *CrashQueue {
	queue, _ := ctx.Value(crashQueueKey{}).(*CrashQueue)
	return queue
}

// AddPoint appends point.
func (q *CrashQueue) AddPoint(point CrashPoint) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.points = append(q.points, point)
}

// TakePoint removes and returns the first point. It returns 0 if q is nil or empty, or if ctx already has a crash point.
func (q *CrashQueue) TakePoint(ctx context.Context) (point CrashPoint) {
	if q == nil || GetCrashPoint(ctx) != 0 {
		return 0
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.points) > 0 {
		point, q.points = q.points[0], q.points[1:]
	}
	return point
}

// RestorePoint undoes TakePoint for a commit that ended before point.
func (q *CrashQueue) RestorePoint(point CrashPoint) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.points = slices.Insert(q.points, 0, point)
}
