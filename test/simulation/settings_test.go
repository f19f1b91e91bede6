package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/meta/state"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// settingsHistory records the calls of ChangeSetting.
type settingsHistory struct {
	initial *pb.ClusterSettings

	mutex   sync.Mutex
	changes []settingChange // In the order of their ends.
}

type settingChange struct {
	change             *pb.ClusterSettings
	startTime, endTime time.Time
	isAcknowledged     bool
}

// getInitialReplicaCount returns the lowest replica count of the run. The damaged disks are a minority of that count.
func (s *simulation) getInitialReplicaCount() uint32 {
	return s.settings.initial.ReplicaCount
}

// sendSetting reports whether change was acknowledged. Under faults, it may be rejected or have an unknown outcome.
func (s *simulation) sendSetting(change *pb.ClusterSettings) bool {
	if !s.isFinalized() {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	startTime := time.Now()
	_, err := (&admin.Session{Connection: s.cluster.Admin}).ChangeSetting(ctx, change)
	s.cluster.Logger.Warn("simulation: change a setting", "change", change, "error", err)
	s.settings.mutex.Lock()
	defer s.settings.mutex.Unlock()
	s.settings.changes = append(s.settings.changes, settingChange{change, startTime, time.Now(), err == nil})
	return err == nil
}

func (s *simulation) changeSetting(random *rand.Rand) {
	s.sendSetting(drawElement(random,
		&pb.ClusterSettings{RangeSizeBytes: drawElement[uint64](random, 64<<10, 256<<10, 64<<20)},
		&pb.ClusterSettings{GcRetentionMs: drawElement[uint64](random, 2000, 5000, 10_000)},
		&pb.ClusterSettings{StoreRepairDelayMs: drawElement[uint64](random, 2000, 5000, 60_000)},
	))
}

// raiseReplicaCount adds one or two voters to each range, and usually removes them again.
func (s *simulation) raiseReplicaCount(random *rand.Rand) {
	replicaCount := s.getInitialReplicaCount() + drawElement[uint32](random, 1, 2, 2)
	if len(s.listActiveNodesOfRole(testcluster.RoleStore)) < int(replicaCount) {
		if _, err := s.cluster.AddNode(testcluster.RoleStore); err != nil {
			s.t.Errorf("add a store: %v", err)
		}
		time.Sleep(500 * time.Millisecond)
	}
	if s.sendSetting(&pb.ClusterSettings{ReplicaCount: replicaCount}) && random.IntN(4) > 0 {
		sleepDuringFault(random)
		s.sendSetting(&pb.ClusterSettings{ReplicaCount: s.getInitialReplicaCount()})
	}
}

// maintainNode restarts a node in maintenance, which then ends early or by its TTL.
func (s *simulation) maintainNode(random *rand.Rand) {
	if !s.isFinalized() {
		return
	}
	n := s.drawNode(random)
	setTTL := func(ttl time.Duration) error {
		ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
		defer cancel()
		nodeID, err := s.cluster.GetNodeID(ctx, n)
		if err == nil {
			err = (&admin.Session{Connection: s.cluster.Admin}).MaintainNode(ctx, nodeID, ttl)
		}
		s.cluster.Logger.Warn("simulation: maintain", "host", n.Name, "ttl", ttl, "error", err)
		return err
	}
	if setTTL(drawDuration(random, time.Second, 10*time.Second)) != nil {
		return
	}
	n.Kill()
	s.restartNodes(random, n)
	if random.IntN(2) == 0 {
		_ = setTTL(0) // After a failure, the TTL ends the maintenance.
	}
}

// checkSettings fails if a setting has a value that an acknowledged later call has replaced, or that no call has sent.
func (s *simulation) checkSettings(ctx context.Context) error {
	status, err := s.cluster.GetStatus(ctx)
	if err != nil {
		return err
	}
	changes := append([]settingChange{{change: s.settings.initial}}, s.settings.changes...)
	for _, name := range state.ListChangedSettings(s.settings.initial) {
		getValue := func(settings proto.Message) uint64 {
			message := settings.ProtoReflect()
			return message.Get(message.Descriptor().Fields().ByName(protoreflect.Name(name))).Uint()
		}
		if !slices.ContainsFunc(changes, func(last settingChange) bool {
			return getValue(last.change) == getValue(status.Settings) && !slices.ContainsFunc(changes, func(later settingChange) bool {
				return later.isAcknowledged && getValue(later.change) != 0 && later.startTime.After(last.endTime)
			})
		}) {
			return fmt.Errorf("%s is %d: expected the value of a call that no acknowledged call has followed", name, getValue(status.Settings))
		}
	}
	return nil
}
