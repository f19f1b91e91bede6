# Open: a new client rejects a part of its first burst

- **Found by:** [a measurement](../overload-on-idle-cores.md) in which one new client process began at about 100,000 calls a second, with deadlines of 2 s.
- **Symptom:** up to 7,233 transfers of the first second failed with `ErrOverloaded`, in five of six runs. They had no effect.
- **Cause:** by reading, and as the test shows. Before it has a sample, the limiter predicts its queue from 10,000 calls a second. With 2 s, it rejects calls once about 9,000 wait behind the 4,096 that have started.
- **Not tried:** a higher assumption, or none. A surge would then queue longer before its first rejection, and there was no idle machine left to measure that. Deadlines of 10 s admit a burst of 66,000.
- **Test:** `TestFirstBurstOfAClientFailsNoCall`, an expected failure.
