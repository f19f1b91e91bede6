// Package workload runs the wallet mix against a cluster, measures it and checks every answer that it can decide.
//
// Invariants of the data set, which every run checks and preserves:
//  1. The balances of the loaded wallets sum to the wallet count times the initial balance (dataset.getTotalBalance).
//  2. No balance is negative.
//  3. A balance is the initial balance plus the amounts of the wallet's ledger entries.
//  4. A committed transfer has one entry in the payer's ledger and one in the payee's. Any other transfer has none.
//
// A transfer is a pure function of the seed, the run id and its sequence number, so a run keeps four bits for each.
//
// The package works inside testing/synctest. A closed loop there needs a network with latency, or time cannot advance.
package workload

import (
	"cmp"
	"context"
	"fmt"
	"time"
)

// The values of Config.Skew.
const (
	SkewMerchant = "merchant"
	SkewUniform  = "uniform"
	SkewSingle   = "single"
)

const (
	maxWalletCount        = 9_999_999_999 // Wallet ids, and the exclusive bound of a scan, have 10 digits.
	maxRate               = 10_000_000
	defaultInitialBalance = 1_000_000_000
	defaultTimeout        = 10 * time.Second
	defaultClientCount    = 256
)

// Config describes one run. WalletCount and Duration are required; any other zero field selects its default.
type Config struct {
	WalletCount    int64
	InitialBalance int64 // Ignored if the cluster already has a data set.
	HistoryDepth   int64 // Ledger entries that each wallet is loaded with. 0 selects the depth of an existing data set.
	RangeCount     int   // Ranges to create before loading. 0 selects ChooseRangeCount for StoreCount and RangeSize.
	StoreCount     int
	RangeSize      uint64

	Rate        float64 // Transfers per second. 0 selects a closed loop.
	Concurrency int     // Clients of a closed loop, or the limit on an open loop's transfers in flight.
	StartTime   time.Time
	Warmup      time.Duration
	Duration    time.Duration
	Timeout     time.Duration // Of one operation, from its scheduled arrival.
	Skew        string
	API         string
	CrashRate   float64 // Fraction of the transfers whose coordinator stops in mid-commit.
	Seed        uint64
	// ArrivalOffset delays every arrival of an open loop by this fraction of their interval, so that the arrivals of several
	// processes interleave.
	ArrivalOffset float64

	// Instances that set InstanceCount divide the work that does not grow with their number: instance 0 runs the
	// report and reads the servers' counters, and each instance scans one share of the wallets at the end.
	InstanceIndex, InstanceCount int

	Hooks `json:"-"`
}

// Hooks holds the optional functions of a Config.
type Hooks struct {
	// AwaitStartTime is called once the data set is ready. Its result replaces Config.StartTime.
	AwaitStartTime func(ctx context.Context) (time.Time, error)
	// OnPhaseProgress receives the progress of a Phase, possibly from several goroutines at once.
	OnPhaseProgress func(phase Phase, completedCount, totalCount int64)
	// OnSample receives the figures of each second, those of the warm-up included.
	OnSample func(Sample)
	// ReadClientCounters returns the totals of this process.
	ReadClientCounters func() (cpuTime time.Duration, socketWriteCount uint64)
	// ReadServerCounters returns the values of ListServerSeries on each node that answers, by address.
	ReadServerCounters func(ctx context.Context) map[string]map[string]float64
}

// Phase is a step of a run that has a known amount of work.
type Phase string

// The phases. PhaseLoadHistory counts ledger entries, and the others count wallets.
const (
	PhaseLoadHistory Phase = "loading ledger entries"
	PhaseLoad        Phase = "loading wallets"
	PhaseVerify      Phase = "verifying ledgers"
)

// Validate returns an error that names the first invalid field by its command-line flag.
func (c Config) Validate() error {
	switch {
	case c.WalletCount < 2 || c.WalletCount > maxWalletCount:
		return fmt.Errorf("--wallet-count is %d: expected 2 to %d", c.WalletCount, int64(maxWalletCount))
	case c.InitialBalance < 0:
		return fmt.Errorf("--initial-balance is %d: expected a positive amount", c.InitialBalance)
	case c.HistoryDepth < 0 || c.HistoryDepth > maxHistoryDepth:
		return fmt.Errorf("--history-depth is %d: expected 0 to %d", c.HistoryDepth, maxHistoryDepth)
	case c.HistoryDepth > 0 && c.InitialBalance > 0 && c.InitialBalance < maxHistorySum:
		return fmt.Errorf("--initial-balance is %d: expected at least %d with --history-depth", c.InitialBalance, maxHistorySum)
	case c.HistoryDepth > 0 && c.API == APISequenced:
		return fmt.Errorf("--history-depth is %d: expected 0 with --api sequenced", c.HistoryDepth)
	case c.RangeCount < 0 || int64(c.RangeCount) > c.WalletCount:
		return fmt.Errorf("--range-count is %d: expected 0 to the wallet count, %d", c.RangeCount, c.WalletCount)
	case c.Rate != 0 && !(c.Rate >= 0.001 && c.Rate <= maxRate):
		return fmt.Errorf("--rate is %g: expected 0 (closed loop), or 0.001 to %d", c.Rate, maxRate)
	case c.Concurrency < 0 || c.Concurrency > 1_000_000:
		return fmt.Errorf("--concurrency is %d: expected 0 (automatic) to 1000000", c.Concurrency)
	case c.Duration <= 0:
		return fmt.Errorf("--duration is %s: expected a positive duration", c.Duration)
	case c.Warmup < 0 || c.Timeout < 0:
		return fmt.Errorf("--warmup is %s and --timeout is %s: expected neither to be negative", c.Warmup, c.Timeout)
	case c.Skew != "" && c.Skew != SkewMerchant && c.Skew != SkewUniform && c.Skew != SkewSingle:
		return fmt.Errorf("--skew is %q: expected merchant, uniform or single", c.Skew)
	case !(c.CrashRate >= 0 && c.CrashRate <= 1):
		return fmt.Errorf("--coordinator-crash-rate is %g: expected a fraction from 0 to 1", c.CrashRate)
	case c.InstanceCount < 0 || c.InstanceIndex < 0 || c.InstanceIndex >= max(c.InstanceCount, 1):
		return fmt.Errorf("--instance-index is %d: expected 0 to --instance-count (%d) minus 1",
			c.InstanceIndex, c.InstanceCount)
	}
	_, err := selectTransferAPI(cmp.Or(c.API, DefaultAPI))
	return err
}

func (c Config) applyDefaults() Config {
	c.InitialBalance = cmp.Or(c.InitialBalance, defaultInitialBalance)
	c.Timeout = cmp.Or(c.Timeout, defaultTimeout)
	c.Skew = cmp.Or(c.Skew, SkewMerchant)
	c.API = cmp.Or(c.API, DefaultAPI)
	c.InstanceCount = max(c.InstanceCount, 1)
	// An open loop can have 200 ms of arrivals in flight. With fewer, an overload would queue in the generator, where
	// the client cannot refuse it early.
	c.Concurrency = cmp.Or(c.Concurrency, min(max(int(c.Rate/5), defaultClientCount), 16384))
	if c.OnPhaseProgress == nil {
		c.OnPhaseProgress = func(Phase, int64, int64) {}
	}
	return c
}

// ChooseRangeCount returns the number of ranges that spreads walletCount wallets over storeCount stores and leaves
// each range at most half of rangeSize bytes. A small data set is not split.
func ChooseRangeCount(walletCount, historyDepth int64, storeCount int, rangeSize uint64) int {
	const (
		storedWalletSize   = 48  // Key, version suffix and commit record of a balance.
		storedEntrySize    = 150 // Key, version suffix, commit record and value of a ledger entry.
		rangeCountPerStore = 4
		minRowsPerRange    = 2500
	)
	size := walletCount * (storedWalletSize + historyDepth*storedEntrySize)
	rangeCount := max(int64(storeCount)*rangeCountPerStore, size/int64(max(rangeSize/2, 1)))
	return int(max(min(rangeCount, walletCount*(1+historyDepth)/minRowsPerRange, walletCount), 1))
}
