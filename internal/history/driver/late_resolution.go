package driver

import (
	"context"
	"fmt"
	"sync"
	"time"
)

// maxLateResolutionCount bounds the tokens that wait for their late resolution.
const maxLateResolutionCount = 4096

// lateResolutionQueue holds the tokens that have resolved once, and resolve again after GC has deleted their commit records.
type lateResolutionQueue struct {
	mutex  sync.Mutex
	tokens []unknownOutcome // Ascending in dueTime.
}

func (q *lateResolutionQueue) addToken(token unknownOutcome, delay time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.tokens) < maxLateResolutionCount {
		token.isLate, token.dueTime = true, time.Now().Add(delay)
		q.tokens = append(q.tokens, token)
	}
}

func (q *lateResolutionQueue) takeToken(mustBeDue bool) (token unknownOutcome, isFound bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.tokens) == 0 || mustBeDue && time.Now().Before(q.tokens[0].dueTime) {
		return unknownOutcome{}, false
	}
	token, q.tokens = q.tokens[0], q.tokens[1:]
	return token, true
}

// ResolveLateOutcomes makes every late resolution that Run has not made. It follows ResolveOutcomes, once the GC safe point has
// passed the writes.
func (d *Driver) ResolveLateOutcomes(ctx context.Context) error {
	for {
		token, isFound := d.lateResolutions.takeToken(false)
		if !isFound {
			return nil
		}
		if err := d.resolveOutcome(ctx, token); err != nil {
			return fmt.Errorf("resolve id=%s again: %w", token.id, err)
		}
	}
}
