package simulation

import (
	"cmp"
	"fmt"
	"path"
	"strings"
	"sync"
	"testing"

	"github.com/perkv/perkv/internal/testutil/faultstore"
)

// logCursorChecker fails the test if one uploader process leaves a gap in its log without reporting it. No restore shows such a gap,
// because the uploader's audit fills it or takes a new base.
type logCursorChecker struct {
	t     *testing.T
	mutex sync.Mutex
	endTS uint64 // The highest valid start of the next log object, or 0 if any is valid.
}

// observeEvent is a backup.Options.ReportEvent.
func (c *logCursorChecker) observeEvent(line string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if strings.HasPrefix(line, "the log has a gap") {
		c.endTS = 0
	}
}

// observeCall checks call if it writes a log object, and returns a Call that also records its success.
func (c *logCursorChecker) observeCall(call faultstore.Call) faultstore.Call {
	if !call.IsLogWrite() {
		return call
	}
	var afterTS, untilTS uint64
	if _, err := fmt.Sscanf(path.Base(call.Name), "%d-%d-", &untilTS, &afterTS); err != nil {
		c.t.Errorf("parse the name of the log object %q: %v", call.Name, err)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.endTS = cmp.Or(c.endTS, afterTS); afterTS > c.endTS {
		c.t.Errorf("the log object %q has after_ts=%d: expected at most %d, the end of the stored objects", call.Name, afterTS, c.endTS)
	}
	runWrite := call.Run
	call.Run = func() error {
		if err := runWrite(); err != nil {
			return err
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.endTS = max(c.endTS, untilTS)
		return nil
	}
	return call
}
