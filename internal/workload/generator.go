package workload

import (
	"math"
	"math/big"
	"math/bits"
)

// The wallet mix.
const (
	cashbackFraction         = 0.01
	merchantFraction         = 0.6
	walletsPerMerchant       = 40
	zipfExponent             = 0.9
	maxTransferAmount        = 100
	readsPerTransfer         = 3.75
	statementFraction        = 0.1
	statementEntryCount      = 10
	recentReadFraction       = 0.25
	recentTransferCount      = 1000
	reportWalletsPerTransfer = 1.67
)

// busiestMerchantID has Zipf rank 0, and is the only payee under SkewSingle.
const busiestMerchantID = 0

// randomStream is a SplitMix64 generator. Unlike those of math/rand, it needs no allocation and any two seeds give
// unrelated streams, so each operation can have its own.
type randomStream uint64

func newRandomStream(seed, index uint64) randomStream {
	stream := randomStream(index)
	stream = randomStream(seed ^ stream.drawUint64())
	return randomStream(stream.drawUint64())
}

func (s *randomStream) drawUint64() uint64 {
	*s += 0x9e3779b97f4a7c15
	x := uint64(*s)
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// drawIndex returns a uniform integer in [0, count).
func (s *randomStream) drawIndex(count int64) int64 {
	index, _ := bits.Mul64(s.drawUint64(), uint64(count))
	return int64(index)
}

// drawFraction returns a uniform number in [0, 1).
func (s *randomStream) drawFraction() float64 { return float64(s.drawUint64()>>11) / (1 << 53) }

// zipfSampler draws ranks by rejection-inversion: exactly, in constant time and without a table. rand.Zipf cannot,
// because it requires an exponent above 1.
type zipfSampler struct{ minIntegral, maxIntegral float64 }

func integrateZipfDensity(x float64) float64 { return math.Pow(x, 1-zipfExponent) / (1 - zipfExponent) }

func newZipfSampler(rankCount int64) zipfSampler {
	return zipfSampler{integrateZipfDensity(1.5) - 1, integrateZipfDensity(float64(rankCount) + 0.5)}
}

// drawRank returns k-1 with a probability proportional to k^-zipfExponent.
func (z zipfSampler) drawRank(stream *randomStream) int64 {
	for {
		integral := z.minIntegral + stream.drawFraction()*(z.maxIntegral-z.minIntegral)
		k := max(math.Round(math.Pow(integral*(1-zipfExponent), 1/(1-zipfExponent))), 1)
		if integral >= integrateZipfDensity(k+0.5)-math.Pow(k, -zipfExponent) {
			return int64(k) - 1
		}
	}
}

// generator draws the transfers of one run.
type generator struct {
	seed           uint64
	runID          uint32
	skew, api      string
	crashRate      float64
	walletCount    int64
	cashbackID     int64 // Odd, and therefore not a merchant.
	merchantCount  int64
	merchantStride int64 // Coprime with merchantCount, so that multiplying by it permutes the ranks.
	zipf           zipfSampler
}

func newGenerator(config Config, runID uint32) generator {
	merchantCount := max(config.WalletCount/walletsPerMerchant, 1)
	// The golden ratio keeps any number of top ranks evenly spaced.
	stride := int64(float64(merchantCount)/math.Phi) + 1
	for new(big.Int).GCD(nil, nil, big.NewInt(stride), big.NewInt(merchantCount)).Int64() != 1 {
		stride++
	}
	return generator{
		seed: uint64(newRandomStream(config.Seed, uint64(runID))), runID: runID, skew: config.Skew, api: config.API,
		crashRate: config.CrashRate, walletCount: config.WalletCount, cashbackID: config.WalletCount/2 | 1,
		merchantCount: merchantCount, merchantStride: stride, zipf: newZipfSampler(merchantCount),
	}
}

// generateTransfer returns the same transfer whenever it is called with the same arguments.
func (g *generator) generateTransfer(sequence, transferID uint64) transfer {
	stream := newRandomStream(g.seed, sequence)
	t := transfer{id: transferID, runID: g.runID, sequence: sequence, amount: 1 + stream.drawIndex(maxTransferAmount)}
	switch {
	case g.skew == SkewSingle:
		t.payeeID = busiestMerchantID
	case g.skew == SkewMerchant && stream.drawFraction() < merchantFraction:
		t.payeeID = g.zipf.drawRank(&stream) * g.merchantStride % g.merchantCount * walletsPerMerchant
	default:
		t.payeeID = stream.drawIndex(g.walletCount)
	}
	if g.skew != SkewUniform && stream.drawFraction() < cashbackFraction && t.payeeID != g.cashbackID {
		t.payerID = g.cashbackID
	} else {
		t.payerID = (t.payeeID + 1 + stream.drawIndex(g.walletCount-1)) % g.walletCount
	}
	if stream.drawFraction() < g.crashRate {
		t.crashPoint = drawCrashPoint(&stream, g.api)
	}
	return t
}
