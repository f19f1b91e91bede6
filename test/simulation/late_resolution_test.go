package simulation

import "time"

// collectionDelay covers a GC round and the pass that follows it.
const collectionDelay = 3 * time.Second

// getLateResolutionDelay returns the age at which a healthy cluster has collected an overwritten commit record.
func (s *simulation) getLateResolutionDelay() time.Duration {
	return time.Duration(s.cluster.Admin.Meta.GetCluster().GetSettings().GcRetentionMs)*time.Millisecond + collectionDelay
}

// checkLateResolutions resolves the tokens that the workload has resolved only once. The history checker compares the results.
func (s *simulation) checkLateResolutions() {
	for _, workload := range s.drivers {
		s.runCheck("resolve the old tokens again", workload.ResolveLateOutcomes)
	}
}
