package admission

import (
	"maps"
	"sync"
	"time"

	"github.com/perkv/perkv/internal/kv"
)

// recentStoreSet holds the stores that were added within storeSignMemory. Its zero value is empty, and it is safe for concurrent use.
type recentStoreSet struct {
	mutex    sync.Mutex
	addTimes map[kv.NodeID]time.Time
}

func (s *recentStoreSet) addStore(storeID kv.NodeID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.addTimes == nil {
		s.addTimes = map[kv.NodeID]time.Time{}
	}
	s.addTimes[storeID] = time.Now()
}

func (s *recentStoreSet) countStores() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.addTimes, func(_ kv.NodeID, addTime time.Time) bool { return time.Since(addTime) > storeSignMemory })
	return len(s.addTimes)
}
