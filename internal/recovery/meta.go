package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/incident"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/meta/state"
	"github.com/perkv/perkv/internal/metaclient"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// A meta group acknowledges nothing that a write quorum of its witnesses has not saved, together with a summary of its state. The
// recovery first seals the stores, which then witness nothing more for that group, and then reads their summaries. If they include a
// read quorum, the newest summary bounds every timestamp and id that the group has issued or can still issue, even if it still runs.

const (
	// metaSurveyTimeout bounds the wait for the stores to notice that meta has no leader.
	metaSurveyTimeout = 10 * time.Second
	// maxMinTimestampLead bounds how far MetaOptions.MinTimestamp may exceed the clock and the evidence. No command lowers the oracle.
	maxMinTimestampLead = 30 * 24 * time.Hour
)

// MetaOptions configures a recovery of the meta group.
type MetaOptions struct {
	Endpoints      []string // The members of the new group. Each is empty or a former member, and at least one runs.
	StoreAddresses []string // In addition to those that a surviving member knows.
	ClusterID      uint64   // 0 accepts the id that the nodes agree on.
	// MinTimestamp, if not 0, is the operator's word that no higher timestamp was issued. It replaces the proof of the witnesses.
	MinTimestamp kv.Timestamp
}

// MetaReport describes the state from which the new meta group starts.
type MetaReport struct {
	ClusterID string `json:"cluster_id"`
	MetaEpoch uint32 `json:"meta_epoch"`
	// IsAlreadyRecovered means that an earlier call has founded the group. The fields from SourceAddress on are then empty.
	IsAlreadyRecovered bool     `json:"is_already_recovered"`
	MemberAddresses    []string `json:"member_addresses"`
	AbsentEndpoints    []string `json:"absent_endpoints"`

	SourceAddress  string      `json:"source_address"` // The member whose state is kept, or empty.
	StoreIDs       []kv.NodeID `json:"store_ids"`
	AbsentStoreIDs []kv.NodeID `json:"absent_store_ids"` // They may include the ids of removed nodes.
	// New timestamps exceed TimestampBound. IsProven is false if it rests on MetaOptions.MinTimestamp.
	TimestampBound kv.Timestamp   `json:"timestamp_bound,string"`
	IsProven       bool           `json:"is_proven"`
	Settings       admin.Settings `json:"settings"`
	ReadSafePoint  kv.Timestamp   `json:"read_safe_point,string"`
	HoldNames      []string       `json:"hold_names"` // The holds that are kept.
	Losses         []string       `json:"losses"`
}

// Meta recovers a meta group. It needs no leader.
type Meta struct {
	options MetaOptions
	pool    *transport.Pool
}

// OpenMeta returns a Meta that connects with poolConfig. The caller must call Close.
func OpenMeta(options MetaOptions, poolConfig transport.PoolConfig) *Meta {
	options.Endpoints = slices.Compact(slices.Sorted(slices.Values(options.Endpoints)))
	return &Meta{options: options, pool: transport.NewPool(poolConfig)}
}

// Close releases the connections.
func (m *Meta) Close() { m.pool.Close() }

// CreatePlan returns what Recover would report, and changes nothing.
func (m *Meta) CreatePlan(ctx context.Context) (*MetaReport, error) {
	survey, err := m.surveyNodes(ctx)
	if err != nil {
		return nil, err
	}
	_, report, err := m.planRebuild(survey)
	return report, err
}

// Recover replaces the meta group, and returns once the running endpoints vote in it and it issues timestamps. It continues or
// restarts an interrupted call. onStep receives a description of each step before it starts.
func (m *Meta) Recover(ctx context.Context, onStep func(description string)) (*MetaReport, error) {
	survey, err := m.surveyNodes(ctx)
	if err != nil {
		return nil, err
	}
	_, report, err := m.planRebuild(survey)
	if err != nil {
		return nil, err
	}
	m.pool.SetClusterID(survey.ClusterID)
	founder := survey.leader
	if !report.IsAlreadyRecovered {
		onStep(fmt.Sprintf("Fencing the former meta group on %d stores", len(survey.Stores)))
		if err := m.sealStores(ctx, survey); err != nil {
			return nil, err
		}
		var rebuild *state.Rebuild
		if rebuild, report, err = m.planRebuild(survey); err != nil {
			return nil, err
		}
		founder = cmp.Or(rebuild.Source, survey.Members[0])
		onStep("Founding the new group at " + founder.Member.Address)
		request := &pb.RebuildMetaRequest{MetaEpoch: report.MetaEpoch, State: rebuild.AddIncident(newMetaIncident(report)).MetaState}
		if err := m.rebuildMember(ctx, survey.memberEndpoints[founder], request); err != nil {
			return nil, err
		}
	}
	onStep("Waiting until every member votes")
	if err := callEach(survey.Members, func(_ int, member *pb.InspectMemberResponse) error {
		return m.rebuildMember(ctx, survey.memberEndpoints[member], &pb.RebuildMetaRequest{MetaEpoch: report.MetaEpoch, FounderAddress: founder.Member.Address})
	}); err != nil {
		return nil, err
	}
	return report, m.waitUntilServing(ctx, survey, survey.memberEndpoints[founder])
}

// planRebuild returns a nil rebuild if the group is already recovered.
func (m *Meta) planRebuild(survey *metaSurvey) (*state.Rebuild, *MetaReport, error) {
	report := &MetaReport{ClusterID: admin.FormatClusterID(survey.ClusterID), MetaEpoch: survey.metaEpoch, AbsentEndpoints: survey.absentEndpoints}
	for _, member := range survey.Members {
		report.MemberAddresses = append(report.MemberAddresses, member.Member.Address)
	}
	if report.IsAlreadyRecovered = survey.leader != nil; report.IsAlreadyRecovered {
		return nil, report, nil
	}
	rebuild := survey.RebuildState(survey.metaEpoch, m.options.MinTimestamp)
	if rebuild == nil {
		return nil, nil, errors.New("no member has a state, and none of these stores has a summary of it: add the other stores to --stores; " +
			"the witnesses save none until an upgrade is finalized, and then only a member's data directory or a backup helps")
	}
	if err := m.checkTimestampBound(survey, rebuild); err != nil {
		return nil, nil, err
	}
	describeRebuild(survey, rebuild, report)
	return rebuild, report, nil
}

func (m *Meta) checkTimestampBound(survey *metaSurvey, rebuild *state.Rebuild) error {
	knownBound := survey.RebuildState(survey.metaEpoch, 0).OracleBound
	if minTime := kv.GetTime(m.options.MinTimestamp); minTime.After(slices.MaxFunc([]time.Time{time.Now(), kv.GetTime(knownBound)},
		time.Time.Compare).Add(maxMinTimestampLead)) {
		return fmt.Errorf("--min-timestamp is at %s: expected at most 30 days after the present and after the last known timestamp, because "+
			"the oracle can never be moved back", minTime.UTC().Format(time.RFC3339))
	}
	if rebuild.IsProven || m.options.MinTimestamp != 0 {
		return nil
	}
	missing := "the other stores"
	if len(rebuild.MissingWitnessIDs) > 0 {
		missing = fmt.Sprintf("the stores %v", rebuild.MissingWitnessIDs)
	}
	return fmt.Errorf("too few witnesses have responded to prove which timestamps meta has issued: start %s, and add their addresses to "+
		"--stores; if they are lost for good, pass --min-timestamp with a time after every timestamp that any client has received, "+
		"which is then unproven; the last known one is %d (%s)", missing, knownBound, kv.GetTime(knownBound).UTC().Format(time.RFC3339))
}

func describeRebuild(survey *metaSurvey, rebuild *state.Rebuild, report *MetaReport) {
	report.SourceAddress, report.IsProven = rebuild.Source.GetMember().GetAddress(), rebuild.IsProven
	report.TimestampBound, report.ReadSafePoint = rebuild.OracleBound, rebuild.ReadSafePoint
	report.Settings, report.AbsentStoreIDs = admin.ConvertSettings(rebuild.GetSettings()), rebuild.ListDownStoreIDs()
	for _, store := range survey.Stores {
		report.StoreIDs = append(report.StoreIDs, store.Store.NodeId)
	}
	for _, hold := range rebuild.Holds {
		report.HoldNames = append(report.HoldNames, hold.Name)
	}
	if !rebuild.IsProven {
		report.Losses = append(report.Losses, "the proof that no timestamp or id is issued twice, and any later change of a setting")
	}
	if rebuild.FinalizesUpgrade {
		report.Losses = append(report.Losses, "the rollback of the upgrade, which the recovery finalizes")
	}
	if jobs := rebuild.UnreportedJobs; jobs.SizeVT() > 0 {
		report.Losses = append(report.Losses, fmt.Sprintf("the progress of %d continuous backups and of any restore or standby, until they report again",
			jobs.BackupCount))
	}
	switch {
	case rebuild.Source == nil:
		report.Losses = append(report.Losses, fmt.Sprintf("every hold (meta had %d), the earlier incidents, and pending removals and "+
			"maintenance of nodes", rebuild.Summary.HoldCount))
	case !rebuild.HasWitnessedEntry():
		report.Losses = append(report.Losses, fmt.Sprintf("any change of a hold, an incident, a removal or a maintenance that the member at %s "+
			"had missed, except the holds of other members (%d holds are kept, and the stores last saw %d)", report.SourceAddress, len(rebuild.Holds), rebuild.Summary.GetHoldCount()))
	}
}

func newMetaIncident(report *MetaReport) *pb.Incident {
	record := incident.NewIncident(pb.IncidentKind_INCIDENT_KIND_META_RECOVERED, 0, time.Now(), uint64(report.MetaEpoch))
	record.Summary = fmt.Sprintf("`perkv recover meta` rebuilt meta in epoch %d above the timestamp %d, and lost %s", report.MetaEpoch,
		report.TimestampBound, cmp.Or(strings.Join(report.Losses, ", and "), "nothing that was acknowledged"))
	return record
}

// sealStores replaces the responses of survey.Stores with those from after the seal.
func (m *Meta) sealStores(ctx context.Context, survey *metaSurvey) error {
	return callEach(survey.Stores, func(index int, store *pb.InspectStoreResponse) error {
		request := &pb.SealStoreRequest{NodeId: store.Store.NodeId, MetaEpoch: survey.metaEpoch, MetaAddresses: slices.Clone(m.options.Endpoints)}
		for _, member := range survey.Members { // The operator may reach a member under another name than the stores do.
			request.MetaAddresses = append(request.MetaAddresses, member.Member.Address)
		}
		return retryTransient(ctx, func() error {
			sealed, address := &pb.InspectStoreResponse{}, survey.storeAddresses[store.Store.NodeId]
			if err := m.pool.GetPeer(address, transport.LaneBulk).Call(ctx, transport.MethodSealStore, request, sealed, inspectionTimeout); err != nil {
				return fmt.Errorf("fence the former group on store %d: %w", request.NodeId, err)
			}
			if survey.Stores[index] = sealed; sealed.Epochs.GetMetaEpoch() != request.MetaEpoch {
				return fmt.Errorf("store %d has meta epoch %d, so another `perkv recover meta` is running", request.NodeId, sealed.Epochs.GetMetaEpoch())
			}
			return nil
		})
	})
}

func (m *Meta) rebuildMember(ctx context.Context, endpoint string, request *pb.RebuildMetaRequest) error {
	return retryTransient(ctx, func() error {
		return m.pool.GetPeer(endpoint, transport.LaneBulk).Call(ctx, transport.MethodRebuildMeta, request, &pb.Empty{}, inspectionTimeout)
	})
}

func (m *Meta) waitUntilServing(ctx context.Context, survey *metaSurvey, founderEndpoint string) error {
	if err := callEach(survey.Members, func(_ int, member *pb.InspectMemberResponse) error {
		return retryTransient(ctx, func() error {
			current, err := inspectMember(ctx, m.pool, survey.memberEndpoints[member])
			if err != nil {
				return err
			}
			membership := current.State.GetMembership()
			if current.State.GetGenesis().GetMetaEpoch() != survey.metaEpoch || current.Health != "" ||
				!slices.Contains(membership.GetVoters(), kv.FindReplica(membership, current.Member.NodeId)) {
				return kv.NewError(pb.Code_CODE_UNAVAILABLE, "the member at %s does not vote yet: %s", member.Member.Address,
					cmp.Or(current.Health, "see `perkv status`"))
			}
			return nil
		})
	}); err != nil {
		return err
	}
	return retryTransient(ctx, func() error {
		meta, err := metaclient.Connect(ctx, m.pool, []string{founderEndpoint}, survey.ClusterID)
		if err != nil {
			return err
		}
		defer meta.Close()
		_, err = meta.GetTimestamp(ctx)
		return err
	})
}
