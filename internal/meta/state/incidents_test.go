package state

import (
	"slices"
	"strings"
	"testing"

	"github.com/perkv/perkv/internal/incident"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/version"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// forkState returns base after commands, each of which must succeed.
func forkState(t *testing.T, base State, commands ...*pb.MetaCommand) State {
	t.Helper()
	draft := base.NewDraft(base.AppliedIndex+1, 1)
	for _, command := range commands {
		if err := draft.ApplyCommand(command); err != nil {
			t.Fatal(err)
		}
	}
	return draft.State
}

func newForkBase(active version.Version) State {
	base := NewInitialState(&pb.Genesis{
		ClusterVersion: uint32(active), Settings: &pb.ClusterSettings{},
		Founders: []*pb.NodeRecord{{NodeId: 1, Address: "meta", IsMeta: true, RegistrationToken: 1}},
	}, 1, 1)
	base.OracleBound = 1000
	return base
}

func newHoldChangeCommand(name string, requestTS, heldTS kv.Timestamp) *pb.MetaCommand {
	change := &pb.HoldChange{Name: name, RequestTs: requestTS}
	if heldTS != 0 {
		change.Hold = &pb.HoldRecord{Name: name, Timestamp: heldTS, ExpiryUptimeMs: 5000}
	}
	return &pb.MetaCommand{Command: &pb.MetaCommand_ChangeHold{ChangeHold: change}}
}

func newStoreCommand(address string, token uint64) *pb.MetaCommand {
	registration := &pb.NodeRegistration{Node: &pb.NodeRecord{Address: address, RegistrationToken: token}}
	return &pb.MetaCommand{Command: &pb.MetaCommand_RegisterNode{RegisterNode: registration}}
}

func newSafePointCommand(ts kv.Timestamp) *pb.MetaCommand {
	return &pb.MetaCommand{Command: &pb.MetaCommand_RaiseReadSafePoint{RaiseReadSafePoint: ts}}
}

func newReportCommand(report *pb.IncidentReport) *pb.MetaCommand {
	return &pb.MetaCommand{Command: &pb.MetaCommand_RecordIncident{RecordIncident: report}}
}

func TestMergeRestoresLostChangesAndKeepsLaterOnes(t *testing.T) {
	base := forkState(t, newForkBase(version.Version1), newHoldChangeCommand("released", 10, 300))
	lost := forkState(t, base,
		newHoldChangeCommand("expired", 20, 60), newHoldChangeCommand("lost", 21, 400), newHoldChangeCommand("moved", 22, 400),
		newHoldChangeCommand("renewed", 23, 400), newStoreCommand("first", 2), newStoreCommand("second", 3), newStoreCommand("third", 4),
		&pb.MetaCommand{Command: &pb.MetaCommand_RaiseOracleBound{RaiseOracleBound: 2000}},
		&pb.MetaCommand{Command: &pb.MetaCommand_RaiseNextRangeId{RaiseNextRangeId: 70}},
		&pb.MetaCommand{Command: &pb.MetaCommand_RaiseClusterVersion{RaiseClusterVersion: version.NewPair(version.Version2).Encode()}})
	lost.UptimeMs, lost.Administration = 1000, &pb.Administration{SettingRequestTs: map[string]uint64{"gc_retention_ms": 24}}
	surviving := forkState(t, base, newSafePointCommand(100), newStoreCommand("third", 4), newHoldChangeCommand("released", 11, 0),
		newHoldChangeCommand("moved", 12, 500), newHoldChangeCommand("new", 13, 200), newHoldChangeCommand("renewed", 30, 600))
	surviving.UptimeMs = 9000
	discarded := lost.ExtractDiscardedState(surviving)
	discarded.ReadSafePoint = 250

	expectedChanges := []string{
		"from 1000 to 2000", "range id was raised from 2 to 70", "cluster version 2", "setting gc_retention_ms",
		"node id 2 was issued twice", "node 3 at second",
		"node 4 at third", `"expired" was not restored`, `"lost" at timestamp 400`, `"moved" at timestamp 400`,
	}
	if changes := surviving.ListLostChanges(discarded); !slices.EqualFunc(changes, expectedChanges, strings.Contains) {
		t.Errorf("changes=%q: expected %q", changes, expectedChanges)
	}
	merge := newReportCommand(&pb.IncidentReport{Incident: &pb.Incident{Fingerprint: 1}, DiscardedState: discarded})
	merged := forkState(t, surviving, merge, merge)
	if merged.OracleBound != 2000 || merged.NextRangeId != 70 || !merged.IsActive(version.Incidents) || len(merged.Incidents) != 1 {
		t.Errorf("state={%v}: expected oracle_bound=2000 next_range_id=70, version 2 and one incident", merged)
	}
	if merged.ReadSafePoint != 200 {
		t.Errorf("read_safe_point=%d: expected the timestamp 200 of the oldest hold", merged.ReadSafePoint)
	}
	expectedHolds := []*pb.HoldRecord{
		{Name: "lost", Timestamp: 400, ExpiryUptimeMs: 13_000}, {Name: "moved", Timestamp: 400, ExpiryUptimeMs: 13_000},
		{Name: "new", Timestamp: 200, ExpiryUptimeMs: 5000}, {Name: "renewed", Timestamp: 600, ExpiryUptimeMs: 5000},
	}
	if !slices.EqualFunc(merged.Holds, expectedHolds, func(a, b *pb.HoldRecord) bool { return a.String() == b.String() }) {
		t.Errorf("holds=%v: expected %v", merged.Holds, expectedHolds)
	}
	if len(merged.Nodes) != 4 || merged.CheckNode(3, false) != nil || !merged.IsReplacedStore(4) || merged.FindNode(4).NodeId != 2 {
		t.Errorf("nodes=%v: expected that node 3 is active, and that node 2 has replaced node 4", merged.Nodes)
	}
}

func TestLaggingStateHasNoLostChanges(t *testing.T) {
	lagging := forkState(t, newForkBase(version.Version2), newStoreCommand("store", 2),
		newHoldChangeCommand("released", 10, 300), newHoldChangeCommand("moved", 11, 300), newHoldChangeCommand("expired", 12, 50))
	successor := forkState(t, lagging, newStoreCommand("store", 3), newSafePointCommand(100),
		newHoldChangeCommand("released", 20, 0), newHoldChangeCommand("moved", 21, 400),
		&pb.MetaCommand{Command: &pb.MetaCommand_LowerOracleBound{LowerOracleBound: 900}})
	if changes := successor.ListLostChanges(lagging.ExtractDiscardedState(successor)); len(changes) > 0 {
		t.Errorf("changes=%q: expected none", changes)
	}
}

func TestFullIncidentLogDropsOnlyAcknowledgedIncidents(t *testing.T) {
	current := newForkBase(version.Version2)
	recordIncident := func(fingerprint uint64) {
		current = forkState(t, current, newReportCommand(&pb.IncidentReport{Incident: &pb.Incident{Fingerprint: fingerprint}}))
	}
	for fingerprint := range uint64(incident.MaxCount + 2) {
		recordIncident(fingerprint)
	}
	if last := current.Incidents[len(current.Incidents)-1]; last.Id != incident.MaxCount || last.OmittedIncidentCount != 2 {
		t.Fatalf("last={%v}: expected id=%d omitted_incident_count=2", last, incident.MaxCount)
	}
	acknowledgement := &pb.AcknowledgeIncidentsRequest{Ids: []uint64{2}}
	current = forkState(t, current, &pb.MetaCommand{Command: &pb.MetaCommand_AcknowledgeIncidents{AcknowledgeIncidents: acknowledgement}})
	recordIncident(1000)
	if listed := current.ListUnacknowledgedIncidents(); len(current.Incidents) != incident.MaxCount || len(listed) != incident.MaxCount ||
		listed[1].Id != 3 || listed[incident.MaxCount-1].Id != incident.MaxCount+1 {
		t.Errorf("incidents=%v: expected that id %d has replaced id 2", current.Incidents, incident.MaxCount+1)
	}
}
