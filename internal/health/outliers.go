package health

import (
	"slices"
	"time"

	"github.com/perkv/perkv/internal/kv"
)

const (
	// A delay is an outlier if it exceeds outlierFactor times that of a typical node, plus the minimum for its cause.
	outlierFactor       = 3
	minRoundTripExcess  = 5 * time.Millisecond
	minSchedulingExcess = 8 * time.Millisecond
	minSyncExcess       = 15 * time.Millisecond
	// A link's jitter includes that of both ends, so jitterFactor finds a node with twice the jitter of a typical one.
	jitterFactor    = 1.5
	minJitterExcess = time.Millisecond
	maxJitterShift  = 3
	// maxBaseline exceeds the round trip between any two zones.
	maxBaseline = 400 * time.Millisecond

	// minForwardedRate keeps a few requests to an idle store from moving its leaders.
	minForwardedRate = 50

	// A node is busy if it uses busyUtilization of its CPUs, or at least minBusyCPUUsage and busyUsageFactor times
	// the median usage. Its own load explains its scheduling latency, and up to busyRoundTripAllowance plus
	// busySchedulingFactor times that latency of its round trips. Evicting its leaders would only move the load.
	busyUtilization        = 0.6
	minBusyCPUUsage        = 0.25
	busyUsageFactor        = 1.25
	busyRoundTripAllowance = 20 * time.Millisecond
	busySchedulingFactor   = 4
	// Load explains any jitter from busyUtilization on, and up to busyJitterAllowance on another busy node.
	busyJitterAllowance = 5 * time.Millisecond
)

// Cause names the measurement in which a node is an outlier.
type Cause string

// The causes, as the status and the metrics spell them.
const (
	CauseNetwork Cause = "network"
	CauseCPU     Cause = "cpu"
	CauseDisk    Cause = "disk"
	CauseClients Cause = "clients" // Most requests of clients reach the store through another one.
	CauseJitter  Cause = "jitter"  // The usual round trip is normal, but many are late, as on a host that takes the CPUs in bursts.
)

// Node holds what a node has measured of itself. A latency of 0 is unknown.
type Node struct {
	ID                kv.NodeID
	SchedulingLatency time.Duration // From the time at which a timer is due until its goroutine runs.
	SyncLatency       time.Duration
	CPUUsage          float64 // In CPUs.
	CPUCount          int
	OverloadLevel     OverloadLevel
	// The requests per second that clients send to the node, and to others that forward them to it.
	DirectRate, ForwardedRate float64
	// WasAvoided means that the node has an earlier verdict to avoid leadership. A Tracker that has none adopts it.
	WasAvoided bool
}

// Endpoint is one end of a Link.
type Endpoint struct {
	ID   kv.NodeID
	Zone string
}

// Link is the round trip between Observer and Subject, as evidence about Subject.
type Link struct {
	Observer, Subject Endpoint
	RoundTrip         time.Duration
	Floor             time.Duration // The lowest RoundTrip of the last hours.
	Jitter            time.Duration // See Sampler.GetJitter.
}

// Measurements describes the running nodes of one role at one instant.
type Measurements struct {
	Nodes []Node
	Links []Link
}

// Outlier is the delay that a node adds, compared with a typical node.
type Outlier struct {
	Cause  Cause
	Excess time.Duration
}

// FindOutliers returns the nodes of measurements that are much slower than the others.
func FindOutliers(measurements Measurements) map[kv.NodeID]Outlier {
	nodes := measurements.Nodes
	typicalScheduling := findMedian(nodes, func(node Node) time.Duration { return node.SchedulingLatency })
	typicalSync := findMedian(nodes, func(node Node) time.Duration { return node.SyncLatency })
	typicalUsage := findMedian(nodes, func(node Node) float64 { return node.CPUUsage })
	roundTripExcesses, jitterExcesses := findRoundTripExcesses(measurements.Links), findJitterExcesses(measurements.Links)
	outliers := map[kv.NodeID]Outlier{}
	for _, node := range nodes {
		isSaturated := node.CPUCount > 0 && node.CPUUsage >= busyUtilization*float64(node.CPUCount)
		isBusy := isSaturated || node.CPUUsage >= max(minBusyCPUUsage, busyUsageFactor*typicalUsage)
		var allowance, jitterAllowance time.Duration
		if isBusy {
			allowance, jitterAllowance = busyRoundTripAllowance+busySchedulingFactor*node.SchedulingLatency, busyJitterAllowance
		}
		// A wait for a CPU also lengthens syncs and round trips, so it is tested first.
		switch {
		case !isBusy && node.SchedulingLatency > outlierFactor*typicalScheduling+minSchedulingExcess:
			outliers[node.ID] = Outlier{CauseCPU, node.SchedulingLatency - typicalScheduling}
		case roundTripExcesses[node.ID] > allowance:
			outliers[node.ID] = Outlier{CauseNetwork, roundTripExcesses[node.ID]}
		case node.SyncLatency > outlierFactor*typicalSync+minSyncExcess+allowance:
			outliers[node.ID] = Outlier{CauseDisk, node.SyncLatency - typicalSync}
		case node.ForwardedRate >= max(node.DirectRate, minForwardedRate):
			roundTrip := findMedian(measurements.Links, func(link Link) time.Duration { return link.RoundTrip })
			outliers[node.ID] = Outlier{CauseClients, max(roundTrip, time.Microsecond)}
		case !isSaturated && jitterExcesses[node.ID] > jitterAllowance:
			outliers[node.ID] = Outlier{CauseJitter, jitterExcesses[node.ID]}
		}
	}
	return outliers
}

// findMedian returns the upper median of the positive results of getValue, or 0 if there is none.
func findMedian[Item any, T time.Duration | float64](items []Item, getValue func(Item) T) T {
	var values []T
	for _, item := range items {
		if value := getValue(item); value > 0 {
			values = append(values, value)
		}
	}
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[len(values)/2]
}

// findRoundTripExcesses compares the round trips after subtracting the baselines of their zones.
func findRoundTripExcesses(links []Link) map[kv.NodeID]time.Duration {
	baselines := computeBaselines(links)
	return findExcesses(links, func(link Link) time.Duration { return max(link.RoundTrip-baselines[getZonePair(link)], 0) },
		func(link Link, typical time.Duration) time.Duration {
			return outlierFactor*typical + max(minRoundTripExcess, baselines[getZonePair(link)]/2)
		})
}

// getJitter adds the rise of the usual round trip, up to maxJitterShift times the jitter. A host that takes half of the CPU time
// delays most round trips, and so raises their median more than their spread.
func getJitter(link Link) time.Duration {
	return link.Jitter + min(max(link.RoundTrip-link.Floor-link.Jitter, 0), maxJitterShift*link.Jitter)
}

// findJitterExcesses tolerates more jitter on a long link, which a distant zone has.
func findJitterExcesses(links []Link) map[kv.NodeID]time.Duration {
	return findExcesses(links, getJitter, func(link Link, typical time.Duration) time.Duration {
		return time.Duration(jitterFactor*float64(typical)) + max(minJitterExcess, link.Floor/4)
	})
}

// findExcesses returns, for each subject that most of its observers and at least two find late, the excess on which that
// majority agrees. A link is late if its delay exceeds getLimit of the delay that is typical for its observer.
//
// With stores A, B and a slow C, both A and B find C late. C finds both of its links equally late, and so accuses nobody.
func findExcesses(
	links []Link, getDelay func(Link) time.Duration, getLimit func(link Link, typical time.Duration) time.Duration,
) map[kv.NodeID]time.Duration {
	observerDelays := map[kv.NodeID][]time.Duration{}
	for _, link := range links {
		observerDelays[link.Observer.ID] = append(observerDelays[link.Observer.ID], getDelay(link))
	}
	for _, delays := range observerDelays {
		slices.Sort(delays)
	}
	votes := map[kv.NodeID][]time.Duration{} // Each observer's excess, or 0 if it finds the subject timely.
	for _, link := range links {
		delays := observerDelays[link.Observer.ID]
		if len(delays) < 2 {
			continue
		}
		// For a link that is above it, typical is the lower median of the observer's other links.
		delay, typical := getDelay(link), delays[(len(delays)-2)/2]
		var excess time.Duration
		if delay > getLimit(link, typical) {
			excess = delay - typical
		}
		votes[link.Subject.ID] = append(votes[link.Subject.ID], excess)
	}
	excesses := map[kv.NodeID]time.Duration{}
	for nodeID, subjectVotes := range votes {
		if len(subjectVotes) >= 2 {
			slices.Sort(subjectVotes)
			excesses[nodeID] = subjectVotes[(len(subjectVotes)-1)/2]
		}
	}
	return excesses
}

type zonePair [2]string

func getZonePair(link Link) zonePair {
	return zonePair{min(link.Observer.Zone, link.Subject.Zone), max(link.Observer.Zone, link.Subject.Zone)}
}

// computeBaselines returns the round trip that is normal between each two zones: the lower quartile of the floors of
// their links. It is never the lowest of several floors, which one observer could choose.
func computeBaselines(links []Link) map[zonePair]time.Duration {
	floors := map[zonePair][]time.Duration{}
	for _, link := range links {
		floors[getZonePair(link)] = append(floors[getZonePair(link)], link.Floor)
	}
	baselines := map[zonePair]time.Duration{}
	for pair, pairFloors := range floors {
		slices.Sort(pairFloors)
		baselines[pair] = min(pairFloors[min(max(len(pairFloors)/4, 1), len(pairFloors)-1)], maxBaseline)
	}
	return baselines
}
