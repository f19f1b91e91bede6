package workload

import (
	"bytes"
	"compress/flate"
	"fmt"
	"math"
	"testing"
)

func TestKeysFollowTheLayout(t *testing.T) {
	for actual, expected := range map[string]string{
		string(newBalanceKey(0)):                      "w/0000000000/b",
		string(newBalanceKeys(41, 43)[1]):             "w/0000000042/b",
		string(appendLedgerKey(nil, 9876543210, 0xa)): "w/9876543210/l/000000000000000a",
	} {
		if actual != expected {
			t.Errorf("key is %q: expected %q", actual, expected)
		}
	}
}

func TestLedgerValuesAreMostlyIncompressible(t *testing.T) {
	var values []byte
	for sequence := range uint64(1000) {
		values = ledgerEntry{walletID: 1, transferID: ^sequence, amount: 5, runID: 1, sequence: sequence}.appendValue(values)
	}
	var compressed bytes.Buffer
	writer, _ := flate.NewWriter(&compressed, flate.BestCompression)
	_, _ = writer.Write(values)
	_ = writer.Close()
	if len(values) != 100_000 || compressed.Len() < 80_000 {
		t.Fatalf("%d bytes compress to %d: expected 100000 and at least 80000", len(values), compressed.Len())
	}
}

func TestTransferIDsDescend(t *testing.T) {
	h, previousID := newHistory(7), uint64(math.MaxUint64)
	for range 5 * transfersPerBlock {
		id := h.getTransferID(h.allocateSequence())
		if id >= previousID {
			t.Fatalf("id %016x follows %016x: expected a lower one", id, previousID)
		}
		previousID = id
	}
}

func TestZipfSamplerMatchesTheDistribution(t *testing.T) {
	const rankCount, drawCount = 20, 1_000_000
	sampler, stream := newZipfSampler(rankCount), newRandomStream(1, 0)
	var counts [rankCount]float64
	for range drawCount {
		counts[sampler.drawRank(&stream)]++
	}
	weightSum := 0.0
	for rank := range rankCount {
		weightSum += math.Pow(float64(rank+1), -0.9)
	}
	for rank, count := range counts {
		requireNear(t, fmt.Sprint("share of rank ", rank), count/drawCount, math.Pow(float64(rank+1), -0.9)/weightSum, 0.03)
	}
}

func TestSkewsHaveTheirDefinedShares(t *testing.T) {
	const walletCount, transferCount = 40_000_000, 400_000
	for skew, expected := range map[string]struct{ merchant, busiest, cashback, lowerHalf float64 }{
		SkewMerchant: {merchant: 0.61, busiest: 0.02, cashback: 0.01, lowerHalf: 0.5},
		SkewUniform:  {merchant: 0.025, lowerHalf: 0.5},
		SkewSingle:   {merchant: 1, busiest: 1, cashback: 0.01, lowerHalf: 1},
	} {
		g := newGenerator(Config{WalletCount: walletCount, Skew: skew, CrashRate: 0.01}, 1)
		shares := map[string]float64{}
		for sequence := range uint64(transferCount) {
			transfer := g.generateTransfer(sequence, 0)
			if transfer.payerID == transfer.payeeID || max(transfer.payerID, transfer.payeeID) >= walletCount {
				t.Fatalf("transfer is %+v: expected two distinct wallets", transfer)
			}
			for name, isCounted := range map[string]bool{
				"merchant": transfer.payeeID%walletsPerMerchant == 0, "busiest": transfer.payeeID == busiestMerchantID,
				"cashback": transfer.payerID == g.cashbackID, "lower half": transfer.payeeID < walletCount/2,
				"crash": transfer.crashPoint != 0,
			} {
				if isCounted {
					shares[name] += 1.0 / transferCount
				}
			}
		}
		requireNear(t, skew+": merchant share", shares["merchant"], expected.merchant, 0.03)
		requireNear(t, skew+": busiest merchant's share", shares["busiest"], expected.busiest, 0.05)
		requireNear(t, skew+": cashback share", shares["cashback"], expected.cashback, 0.05)
		requireNear(t, skew+": share of the lower half", shares["lower half"], expected.lowerHalf, 0.05)
		requireNear(t, skew+": crash share", shares["crash"], 0.01, 0.05)
	}
}

func BenchmarkGenerateAndEncodeTransfer(b *testing.B) {
	g, h := newGenerator(Config{WalletCount: 40_000_000, Skew: SkewMerchant}, 1), newHistory(1)
	b.ReportAllocs()
	for b.Loop() {
		sequence := h.allocateSequence()
		transfer := g.generateTransfer(sequence, h.getTransferID(sequence))
		transfer.encodeRows()
	}
}
