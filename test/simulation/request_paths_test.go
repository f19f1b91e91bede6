package simulation

import (
	"fmt"
	"sync/atomic"

	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/transport"
)

// pathCounts has the number of successful responses to each method, so that a seed's summary shows which commit paths it has covered.
type pathCounts [256]atomic.Int64

func (c *pathCounts) countFrame(_, _ string, frame simnet.FrameInfo) {
	if frame.Kind == transport.FrameReply {
		c[frame.Method].Add(1)
	}
}

func (c *pathCounts) String() string {
	return fmt.Sprintf("one_phase=%d fast_path=%d homes=%d",
		c[transport.MethodCommitOnePhase].Load(), c[transport.MethodCommitOperations].Load(), c[transport.MethodExecuteBatch].Load())
}
