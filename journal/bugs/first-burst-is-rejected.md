# A new client rejected a part of its first burst

- **Found by:** [a measurement](../overload-on-idle-cores.md) in which one new client process began at about 100,000 calls a second, with deadlines of 2 s.
- **Symptom:** up to 7,233 transfers of the first second failed with `ErrOverloaded`, in five of six runs. They had no effect.
- **Cause:** before it had a sample, the limiter predicted its queue from 10,000 calls a second. With 2 s, it rejected calls once about 9,000 waited behind the 4,096 that had started.
  With a deadline below 1.2 s it rejected every call that had waited. The same followed any light load, whose throughput is only what was offered.
- **Fix:** the limiter predicts nothing until a limit or a queue has lasted 0.3 s. Intervals in which calls stall, as while the client connects, count only if a store reports overload or the queue has grown for 4 s.
  A lasting overload keeps its limit, and so its predictions.
- **Cost:** the calls of a surge's first 0.3 s wait, and may fail at their deadline instead of at once.
- **Test:** `TestFirstBurstOfAClientFailsNoCall`. The host withheld too much CPU time to repeat the measurement at that rate.
