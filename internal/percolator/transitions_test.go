package percolator

import (
	"testing"

	"github.com/perkv/perkv/internal/kv"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// The rows of the decision tables are tested through the storage layer, in internal/mvcc/testdata/scripts.

const startTS = 10

// listStates returns every combination of lock and own record that invariant 4 allows.
func listStates() (states []*KeyState) {
	key := []byte("key")
	for _, lockTS := range []kv.Timestamp{0, startTS - 1, startTS, startTS + 1} {
		for _, state := range []KeyState{{}, {IsRolledBack: true}, {OwnCommitTS: 15, LatestVersionTS: 15}} {
			if lockTS == startTS && (state.IsRolledBack || state.OwnCommitTS != 0) {
				continue
			}
			if state.Key, state.StartTS = key, startTS; lockTS != 0 {
				state.Lock = &Lock{Key: key, PrimaryKey: key, StartTS: lockTS, MinCommitTS: 20}
			}
			states = append(states, &state)
		}
	}
	return states
}

// listActions returns the action of every request of the transaction.
func listActions(state *KeyState) (actions []Action) {
	add := func(action Action, _ error) { actions = append(actions, action) }
	for kind := range pb.MutationKind_name {
		add(PrewriteKey(state, &pb.Mutation{Kind: pb.MutationKind(kind)}))
	}
	add(RollbackKey(state))
	for _, timestamp := range []kv.Timestamp{0, startTS, 19, 20} {
		add(CommitKey(state, timestamp))
		add(ResolveKey(state, timestamp))
		for flags := range 8 {
			request := &pb.CheckStatusRequest{ReadTs: timestamp, RollbackIfAbsent: flags&1 != 0, ForceRollback: flags&2 != 0}
			action, _, err := CheckStatus(state, request, flags&4 != 0)
			add(action, err)
		}
	}
	return actions
}

func TestNoRequestViolatesInvariants(t *testing.T) {
	seen := map[Action]bool{}
	for _, state := range listStates() {
		isDecided := state.IsRolledBack || state.OwnCommitTS != 0
		for index, action := range listActions(state) {
			if seen[action] = true; isDecided && action != ActionNone ||
				action == ActionLock && state.Lock != nil ||
				(action == ActionCommit || action == ActionPush) && !state.HasOwnLock() {
				t.Errorf("request %d has action %d in state %+v", index, action, state)
			}
		}
	}
	if len(seen) != int(ActionPush)+1 {
		t.Errorf("the requests reach only the actions %v", seen)
	}
}

func TestPrimaryCommitsOnlyAtOrAboveMinCommitTS(t *testing.T) {
	state := &KeyState{StartTS: startTS, Lock: &Lock{StartTS: startTS, MinCommitTS: 20}}
	for commitTS := kv.Timestamp(1); commitTS < 30; commitTS++ {
		committed, _, _ := CommitPrimary(state, commitTS)
		resolved, _ := ResolveKey(state, commitTS)
		if isAllowed := commitTS >= 20; (committed == ActionCommit) != isAllowed || (resolved == ActionCommit) != isAllowed {
			t.Errorf("commit_ts=%d has the actions %d and %d", commitTS, committed, resolved)
		}
	}
}
