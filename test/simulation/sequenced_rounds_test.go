package simulation

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/retry"
)

const (
	streamSequencedBursts = 211
	sequencedBurstSize    = 8
)

// sendSequencedBursts pays into one wallet with numbered entries, in bursts, until ctx ends. The wallet stays hot, so its counter is the
// companion in its rounds. Every third burst comes from one payer, on the client that sends pairs.
func (s *simulation) sendSequencedBursts(ctx context.Context) {
	random := s.newRandom(streamSequencedBursts)
	for burst := 0; retry.Sleep(ctx, drawDuration(random, 0, 2*time.Second)) == nil; burst++ {
		burstContext, cancel := context.WithTimeout(ctx, callTimeout)
		payee, writeSpan := fmt.Sprintf("z/numbered/%03d/", burst/4), drawDuration(random, 0, 8*s.link.Latency+2*s.syncDelay)
		var calls sync.WaitGroup
		for index := range sequencedBurstSize {
			database, payer := s.clients[0], fmt.Sprintf("a/numbered/%04d-%d/", burst, index)
			if burst%3 == 2 {
				database, payer = s.clients[2], fmt.Sprintf("a/numbered/%04d/", burst)
			}
			writeDelay, readDelay := drawDuration(random, 0, writeSpan), drawDuration(random, 0, 16*s.link.Latency+4*s.syncDelay)
			calls.Go(func() {
				time.Sleep(writeDelay)
				operations := append(newNumberedPosting(payer, 0), newNumberedPosting(payee, 2)...)
				if result, err := database.ExecuteBatch(burstContext, operations...); err == nil && result.Values != nil {
					s.checkNumberedWallet(burstContext, payer, binary.BigEndian.Uint64(result.Values[1]))
					s.checkNumberedWallet(burstContext, payee, binary.BigEndian.Uint64(result.Values[3]))
				}
			})
			calls.Go(func() {
				time.Sleep(readDelay)
				s.checkNumberedWallet(burstContext, payee, 0)
			})
		}
		calls.Wait()
		cancel()
	}
}

// newNumberedPosting adds 1 to the balance of wallet, and inserts an entry with the result. Its operations start at firstIndex.
func newNumberedPosting(wallet string, firstIndex int) []client.Operation {
	return []client.Operation{
		client.AddInt64([]byte(wallet+"balance"), 1),
		client.InsertSequencedValue([]byte(wallet+"count"), []byte(wallet+"entry/"), nil).AppendResult(firstIndex),
	}
}

// checkNumberedWallet requires at least minCount entries, each with its number as its value, and a balance and a counter that equal their
// count. It checks nothing where a fault prevents the read.
func (s *simulation) checkNumberedWallet(ctx context.Context, wallet string, minCount uint64) {
	snapshot, err := s.clients[1].OpenSnapshot(ctx)
	if err != nil {
		return
	}
	defer snapshot.Close()
	// Each part has its own concurrent read, so that no lock of another part delays it until after a commit.
	var counter, balance, lastNumber []byte
	var count uint64
	var reads errgroup.Group
	for name, value := range map[string]*[]byte{"count": &counter, "balance": &balance} {
		reads.Go(func() (err error) {
			*value, _, err = snapshot.GetValue(ctx, []byte(wallet+name))
			return err
		})
	}
	reads.Go(func() error {
		for row, err := range snapshot.ScanRange(ctx, []byte(wallet+"entry/"), []byte(wallet+"f"), client.ScanOptions{}) {
			if err != nil {
				return err
			}
			count++
			lastNumber = binary.BigEndian.AppendUint64(nil, count)
			if string(row.Key) != wallet+"entry/"+string(lastNumber) || !bytes.Equal(row.Value, lastNumber) {
				s.t.Errorf("key=%q has value=%x at read_ts=%d: expected entry %d with that value", row.Key, row.Value, snapshot.GetTimestamp(), count)
			}
		}
		return nil
	})
	if reads.Wait() != nil {
		return
	}
	if !bytes.Equal(balance, lastNumber) || !bytes.Equal(counter, lastNumber) || count < minCount {
		s.t.Errorf("wallet=%q has balance=%x, counter=%x and entry_count=%d at read_ts=%d: expected the same number, at least %d",
			wallet, balance, counter, count, snapshot.GetTimestamp(), minCount)
	}
}
