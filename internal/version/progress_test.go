package version

import (
	"strings"
	"testing"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

func TestBlockerOfADownNodeNamesTheNextStep(t *testing.T) {
	for state, expectedAdvice := range map[string]string{
		"down":     "run `perkv node remove 4`",
		"draining": "being removed: wait",
		"replaced": "was replaced: wait",
	} {
		progress := NewProgress(&pb.GetStatusResponse{Stores: []*pb.NodeStatus{{NodeId: 4, State: state}}})
		if blockers := progress.FormatBlockers(); !strings.Contains(blockers, expectedAdvice) {
			t.Errorf("state=%s has blockers=%q: expected %q", state, blockers, expectedAdvice)
		}
	}
}
