package store

import (
	"slices"
	"strings"

	"github.com/perkv/perkv/internal/datadir"
	"github.com/perkv/perkv/internal/fsutil"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// metaMembersFile lists one address on each line. It lets a store start after every member of --join was replaced.
const metaMembersFile = "meta-members"

// metaMembers writes metaMembersFile. One goroutine uses it.
type metaMembers struct {
	directory *datadir.Directory
	saved     string
}

// loadMetaAddresses returns the list of the newest node id of directory that has an intact one, or nothing, which
// leaves --join.
func loadMetaAddresses(directory *datadir.Directory) []string {
	identity := directory.GetIdentity()
	for _, nodeID := range slices.Backward(append(identity.FormerNodeIDs, identity.NodeID)) {
		if content, err := directory.ReadNodeFile(nodeID, metaMembersFile); err == nil {
			return strings.Fields(string(content))
		}
	}
	return nil
}

func (m *metaMembers) saveMembers(cluster *pb.GetClusterResponse) error {
	var content strings.Builder
	for _, member := range cluster.Members {
		content.WriteString(member.Address + "\n")
	}
	if content.String() == m.saved {
		return nil
	}
	err := m.directory.WriteFile(metaMembersFile, []byte(content.String()))
	if fsutil.IsOutOfSpace(err) {
		return nil // The next call tries again.
	}
	m.saved = content.String()
	return err
}
