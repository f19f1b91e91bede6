package audit

import (
	"context"
	"sync"
	"time"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/batch"
	"github.com/perkv/perkv/internal/retry"
)

// The other calls are too sparse to meet in one command. A wave is a set of concurrent calls on the same few keys.
const (
	queuedKeyCount      = 4
	queuedWaveInterval  = 60 * time.Millisecond // A client avoids the fast path for a key that it has written within 50 ms.
	repeatedBatchStride = 4
	clientWaveCount     = 16
	maxQueuedWaveSize   = 20
	neighborKeyCount    = 192 // The keys after a queued key, which are usually in its range.
	maxWaveReadDelay    = 8 * time.Millisecond

	// A fault must meet a commit in flight to leave its outcome unknown.
	onePhaseWaveInterval, onePhaseWaveSize = 20 * time.Millisecond, 6

	overlapKeyCount     = 24
	overlapWaveInterval = time.Second
	maxOverlapWaveSize  = 128
)

// getQueuedKey returns a counter for an even index, and a register for an odd one.
func getQueuedKey(index int) int {
	return index*warmKeyCount/queuedKeyCount + 200*counterStride + index%2
}

// startCall runs call in wave, after a random delay below maxDelay.
func (w *worker) startCall(wave *sync.WaitGroup, maxDelay time.Duration, call func(caller *worker)) {
	caller, delay := w.forkWorker(callTimeout), time.Duration(w.random.Int64N(int64(maxDelay)+1))
	wave.Go(func() {
		time.Sleep(delay)
		call(caller)
	})
}

// runQueuedWaves uses new clients, because one whose attempts have failed during a fault seldom tries the fast path at this rate.
func (w *worker) runQueuedWaves(ctx context.Context) {
	var executors [2]batchExecutor
	for index := range executors {
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		if index > 0 { // These waves are too sparse to make two keys hot.
			callContext = batch.WithPairs(callContext, 0.5)
		}
		database, err := client.NewClient(callContext, client.Config{Endpoints: w.config.Endpoints})
		if cancel(); err != nil {
			return
		}
		defer database.Close()
		executors[index] = nativeFrontEnd{w.keySpace, database, w.database}
	}
	for index := 0; index < clientWaveCount && retry.Sleep(ctx, queuedWaveInterval) == nil; index++ {
		w.floorTS.Store(w.latestTS.Load())
		if w.random.IntN(repeatedBatchStride) == 0 {
			w.runRepeatedBatch(executors)
		} else {
			w.runQueuedWave(executors)
		}
	}
}

// runQueuedWave sends batches that qualify for queued commits: each has the common key, another key of that range and a remote key.
// In some waves they also share a second key, the partner.
func (w *worker) runQueuedWave(executors [2]batchExecutor) {
	queuedKey := getQueuedKey(w.random.IntN(queuedKeyCount))
	partnerKey := getQueuedKey(2*w.random.IntN(queuedKeyCount/2)) - counterStride
	hasPartner := w.random.IntN(3) == 0
	waveDuration := time.Millisecond << w.random.IntN(5) // A short wave fills one round, and a long one several that overlap.
	var wave sync.WaitGroup
	for range 2 + w.random.IntN(maxQueuedWaveSize-1) {
		neighborKey, remoteKey := queuedKey+1+w.random.IntN(neighborKeyCount), w.random.IntN(warmKeyCount)
		w.startCall(&wave, waveDuration, func(caller *worker) {
			write := &writeRecord{Interface: "queued_key"}
			for _, key := range []int{remoteKey | 1, neighborKey | 1} { // An addition would make its key the queued one.
				write.Operations = append(write.Operations, caller.newWrite(operationSet, key))
			}
			if hasPartner {
				write.Operations = append(write.Operations, caller.drawBatchOperations(partnerKey)...)
			}
			write.Operations = append(write.Operations, caller.drawBatchOperations(queuedKey)...)
			caller.recordBatch(write, executors[caller.random.IntN(2)])
		})
		w.startCall(&wave, waveDuration+maxWaveReadDelay, func(caller *worker) {
			read := &readRecord{Interface: "native", Keys: []int{[]int{queuedKey, neighborKey | 1, remoteKey | 1}[caller.random.IntN(3)]}}
			if caller.random.IntN(4) == 0 {
				read.Keys, read.StartKey, read.EndKey = nil, queuedKey, queuedKey+neighborKeyCount
			}
			caller.sendRead(read)
		})
	}
	if w.random.IntN(8) == 0 { // Its lock makes a round wait for a reservation.
		w.startCall(&wave, maxWaveReadDelay, func(caller *worker) {
			name := []string{"native", "tikv", "tikv_one_phase"}[caller.random.IntN(3)]
			caller.commitAfterRead(&readRecord{Interface: name, Keys: []int{queuedKey}}, caller.drawMutations)
		})
	}
	wave.Wait()
}

// runRepeatedBatch sends one batch through several clients at once, as the retries of a payment do. If one commits, the others must fail at
// their first insert: a failure at the second would decline a payment that is paid.
func (w *worker) runRepeatedBatch(executors [2]batchExecutor) {
	firstKey, secondKey := w.random.IntN(warmKeyCount)|1, w.random.IntN(warmKeyCount)|1
	if w.random.IntN(2) == 0 {
		secondKey = getQueuedKey(1)
	}
	deletions := []operation{{Kind: operationDelete, Key: firstKey}, {Kind: operationDelete, Key: secondKey}}
	w.recordBatch(&writeRecord{Interface: "native.batch", Operations: deletions}, w.frontEnds["native"].(batchExecutor))
	var wave sync.WaitGroup
	for _, executor := range []batchExecutor{executors[0], executors[1], w.frontEnds["gateway"].(batchExecutor)} {
		w.startCall(&wave, maxWaveReadDelay/2, func(caller *worker) {
			caller.recordBatch(&writeRecord{Interface: "repeated", Operations: []operation{
				caller.newWrite(operationInsert, firstKey), caller.newWrite(operationSet, secondKey+2+2*caller.random.IntN(neighborKeyCount/2)),
				caller.newWrite(operationInsert, secondKey),
			}}, executor)
		})
	}
	wave.Wait()
}

// countQueuedCommits returns the batches that committed at the timestamp after that of another batch with the same queued key. Only
// a round of several batches gives them consecutive timestamps.
func countQueuedCommits(writes []*writeRecord) (count int) {
	keys := map[uint64]int{}
	for _, write := range writes {
		if write.Interface == "queued_key" && write.Failure == nil {
			keys[write.CommitTS] = write.Operations[len(write.Operations)-1].Key
		}
	}
	for commitTS, key := range keys {
		if keys[commitTS-1] == key {
			count++
		}
	}
	return count
}

func (w *worker) runOnePhaseWave() {
	var wave sync.WaitGroup
	for range onePhaseWaveSize {
		w.startCall(&wave, 0, func(caller *worker) {
			caller.commitAfterRead(&readRecord{Interface: "tikv_one_phase", Keys: caller.drawKeys(2, 0, warmKeyCount)}, caller.drawMutations)
		})
	}
	wave.Wait()
}

// runOverlapWave sends batches that share three or more keys of several ranges, so that their clients select an overlap home. The
// client native2 does so at once, and native only after slow attempts.
func (w *worker) runOverlapWave() {
	drawKey := func(index int) int { return index*warmKeyCount/overlapKeyCount + 30*counterStride + index%4/3 }
	var wave sync.WaitGroup
	for range 1 + w.random.IntN(maxOverlapWaveSize) {
		w.startCall(&wave, overlapWaveInterval/10, func(caller *worker) {
			write, read := &writeRecord{Interface: "overlap"}, &readRecord{Interface: "native"}
			for _, index := range caller.random.Perm(overlapKeyCount)[:3+caller.random.IntN(8)] {
				key := drawKey(index)
				if read.Keys = append(read.Keys, key); key%counterStride != 0 || caller.random.IntN(8) == 0 {
					write.Operations = append(write.Operations, caller.drawBatchOperations(key)...)
				} else {
					write.Operations = append(write.Operations, newNumberOperation(operationAdd, key, caller.random.Int64N(100)))
				}
			}
			if choice := caller.random.IntN(8); choice == 0 {
				caller.sendRead(read)
			} else {
				caller.recordBatch(write, w.frontEnds[[]string{"native2", "native"}[choice/7]].(batchExecutor))
			}
		})
	}
	wave.Wait()
}
