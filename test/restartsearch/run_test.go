package restartsearch

import (
	"context"
	"fmt"
	"hash/fnv"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perkv/perkv/internal/admin"
	"github.com/perkv/perkv/internal/kv"
	"github.com/perkv/perkv/internal/multiraft"
	"github.com/perkv/perkv/internal/retry"
	"github.com/perkv/perkv/internal/testutil/simnet"
	"github.com/perkv/perkv/internal/testutil/testcluster"
	"github.com/perkv/perkv/internal/transport"
	pb "github.com/perkv/perkv/proto/perkvpb"
)

// progressTimeout is the virtual time after which a group that must serve counts as hung.
const progressTimeout = 40 * time.Second

// eventHandler is called on the sender's goroutine, before the first message with an entry or a campaign is delivered.
type eventHandler func(key groupKey, sender, event string)

// run is one seed. Its faults are aimed at one role: the stores, or the meta members.
type run struct {
	*testcluster.Cluster
	t               *testing.T
	ctx             context.Context // It ends at the first violation.
	cancel          context.CancelCauseFunc
	goroutines      sync.WaitGroup
	session         *admin.Session
	random          *rand.Rand
	isMeta          bool
	replicaCount    int // The current setting.
	monitor         *monitor
	links           links
	onEvent         atomic.Pointer[eventHandler]
	history         history
	dropsHeartbeats atomic.Bool // Meta gets no heartbeat of a store, and so no log position but those of the fence records.

	scheduleMutex sync.Mutex
	startTime     time.Time
	schedule      []string
}

func runSeed(t *testing.T, kind scheduleKind, seed uint64) {
	hash := fnv.New64()
	hash.Write([]byte(kind.name))
	r := &run{isMeta: kind.isMeta, random: rand.New(rand.NewPCG(seed, hash.Sum64())), monitor: newMonitor()}
	r.links.faults, r.history.voterLists = map[[2]string]linkFault{}, map[string]*pb.RangeVoterList{}
	config := r.drawConfig(seed)
	if *logPath != "" {
		file, err := os.Create(*logPath)
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		config.LogOutput = file
	}
	testcluster.RunSimulated(t, config, func(t *testing.T, cluster *testcluster.Cluster) {
		r.Cluster, r.t, r.session, r.startTime = cluster, t, &admin.Session{Connection: cluster.Admin}, time.Now()
		r.ctx, r.cancel = context.WithCancelCause(t.Context())
		defer r.finishRun()
		r.Network.SetFilter(r.filterFrame)
		r.logStep("members=%d stores=%d replicas=%d is_unfinalized=%t sync_delay=%v",
			config.MetaCount, config.StoreCount, r.replicaCount, config.IsUnfinalized, config.SyncDelay)
		r.prepareGroups()
		kind.runSchedule(r)
		r.checkRecovery()
	})
}

// drawConfig gives odd seeds five voters, and the seeds 2, 3, 6, 7 and so on an unfinalized cluster.
func (r *run) drawConfig(seed uint64) testcluster.Config {
	r.replicaCount = 3 + 2*int(seed%2)
	config := testcluster.Config{
		Seed: seed, MetaCount: 3, StoreCount: max(5, r.replicaCount+1) + r.random.IntN(2), IsUnfinalized: seed%4 >= 2,
		SyncDelay: drawElement(r, 0, 0, time.Millisecond, 4*time.Millisecond), LogOutput: io.Discard,
	}
	if r.isMeta {
		config.MetaCount, config.StoreCount, r.replicaCount = r.replicaCount, drawElement(r, 3, 3, 4), 3
	}
	config.Settings = &pb.ClusterSettings{ReplicaCount: uint32(r.replicaCount)}
	return config
}

// prepareGroups sometimes adds a second range, and gives the monitor the initial leaders and memberships.
func (r *run) prepareGroups() {
	if !r.isMeta && r.drawBool(0.25) {
		r.runCommand("split at f", progressTimeout, func(ctx context.Context) error { return r.SplitRange(ctx, []byte("f")) })
	}
	r.requireProgress()
	r.sleep(time.Second)
	status, err := r.GetStatus(r.ctx)
	if err != nil {
		r.stopRun(fmt.Errorf("no progress: get the initial status: %w", err))
	}
	for _, node := range slices.Concat(status.MetaMembers, status.Stores) {
		r.monitor.recordHost(node.NodeId, r.FindNode(node.Address).Name)
	}
	r.monitor.recordInitialMembers(status.MetaMembers)
}

func (r *run) finishRun() {
	violation := context.Cause(r.ctx)
	r.cancel(nil)
	r.goroutines.Wait()
	r.scheduleMutex.Lock()
	defer r.scheduleMutex.Unlock()
	if violation != nil {
		r.t.Errorf("VIOLATION %v", violation)
	}
	fmt.Println(strings.Join(r.schedule, "\n"))
}

// stopRun reports violation, unless there is an earlier one, and ends the schedule's goroutine.
func (r *run) stopRun(violation error) {
	r.cancel(violation)
	r.t.FailNow()
}

// sleep ends the schedule's goroutine at a violation.
func (r *run) sleep(duration time.Duration) {
	if err := retry.Sleep(r.ctx, duration); err != nil {
		r.stopRun(err)
	}
}

func (r *run) logStep(format string, arguments ...any) {
	r.scheduleMutex.Lock()
	defer r.scheduleMutex.Unlock()
	if step := fmt.Sprintf(format, arguments...); r.ctx.Err() == nil {
		r.schedule = append(r.schedule, fmt.Sprintf("%7.3fs %s", time.Since(r.startTime).Seconds(), step))
		r.Logger.Warn("schedule: " + step)
	}
}

// runCommand runs an operator's command, which may fail under the faults.
func (r *run) runCommand(description string, timeout time.Duration, command func(context.Context) error) (isDone bool) {
	ctx, cancel := context.WithTimeout(r.ctx, timeout)
	defer cancel()
	r.logStep("%s", description)
	err := command(ctx)
	if err != nil {
		r.logStep("%s has failed: %.110v", description, err)
	}
	return err == nil
}

func (r *run) filterFrame(from, to string, frame simnet.FrameInfo) simnet.Action {
	if frame.Method == transport.MethodStoreHeartbeat && r.dropsHeartbeats.Load() {
		return simnet.Action{Drop: true}
	}
	var messages []multiraft.MessageSummary
	if frame.Kind == transport.FrameMessage {
		var err error
		if messages, err = multiraft.SummarizeMessages(frame.Method, frame.Payload); err != nil {
			r.cancel(err)
		}
	}
	for _, message := range messages {
		key := groupKey{isMeta: strings.HasPrefix(from, string(testcluster.RoleMeta)), id: message.GroupID}
		event, err := r.monitor.recordMessage(key, from, to, message)
		if err != nil {
			r.cancel(err)
		}
		if handler := r.onEvent.Load(); handler != nil && event != "" && key.isMeta == r.isMeta {
			(*handler)(key, from, event)
		}
	}
	return r.links.selectAction(from, to, frame.Method, messages)
}

// checkRecovery ends every fault, and requires that all groups serve with every acknowledged write.
func (r *run) checkRecovery() {
	r.logStep("end all faults")
	hosts := slices.Concat(r.listHosts(true), r.listHosts(false))
	r.links.setFaults(hosts, hosts, linkFault{})
	r.Network.ReleaseHeldFrames()
	for _, n := range r.ListNodes() {
		n.SetSyncDelay(0)
	}
	r.startNodes(hosts...)
	defer testcluster.StartDeclaringLostStores(r.Admin.Meta)()
	r.requireProgress()
	r.sleep(time.Second) // The leaders reach the nodes that have returned.
	r.checkAcknowledgedWrites()
	r.checkExits()
}

func (r *run) checkExits() {
	for _, n := range r.ListNodes() {
		if err := n.GetExitError(); err != nil && !kv.HasCode(err, pb.Code_CODE_NODE_REMOVED) {
			r.stopRun(fmt.Errorf("exit: %s: %w", n.Name, err))
		}
	}
}

func (r *run) drawBool(probability float64) bool { return r.random.Float64() < probability }

// selectValue is the conditional operator.
func selectValue[T any](condition bool, ifTrue, ifFalse T) T {
	if condition {
		return ifTrue
	}
	return ifFalse
}

// drawElement returns the zero value if there are no elements.
func drawElement[T any](r *run, elements ...T) (element T) {
	if index := r.random.Uint32(); len(elements) > 0 {
		element = elements[int(index)%len(elements)]
	}
	return element
}

func (r *run) drawMilliseconds(counts ...time.Duration) time.Duration {
	return drawElement(r, counts...) * time.Millisecond
}

// drawHosts returns at most count of hosts, in a random order.
func (r *run) drawHosts(hosts []string, count int) []string {
	hosts = slices.Clone(hosts)
	r.random.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	return slices.Clip(hosts[:max(0, min(count, len(hosts)))])
}

func excludeHosts(hosts []string, excluded ...string) []string {
	return slices.DeleteFunc(slices.Clone(hosts), func(host string) bool { return slices.Contains(excluded, host) })
}

func intersectHosts(hosts, others []string) []string {
	return excludeHosts(hosts, excludeHosts(hosts, others...)...)
}
