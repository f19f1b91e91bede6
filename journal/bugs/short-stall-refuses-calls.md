# A short stall made a client refuse calls with distant deadlines

- **Found by:** model-run loads of [overlapping batches](batches-exhaust-the-wait-limit.md), on real processes, with an attempted fix for those.
- **Symptom:** 3,000 callers of two new clients start at once, with a deadline of 10 s. In some runs about 5,000 calls got `ErrOverloaded`
  from the client's queue, although no call took over 1.1 s.
- **Cause:** a new client knows no earlier throughput. After 300 ms with a queue, it took the few calls that had finished for the
  capacity, and predicted a wait beyond any deadline.
- **Fix:** while the queue is younger than 4 s and holds fewer than 4,096 calls, the prediction is at most 4 s.
- **Cost:** on a cluster that is really that slow, up to 4,096 calls wait before they are refused. Not measured.
- **Test:** `TestShortStallRefusesNoCallWithADistantDeadline`.
