# One unavailable range blocked a TiKV client's other ranges

- **Found by:** a model-run test of the TiKV front end.
- **Symptom:** beside 4,500 reads/s of a range without a majority, commits on a healthy range timed out.
- **Cause:** the protocol has no cancellation, so abandoned commands filled the 4,096 slots of each stream for `--timeout`.
- **Fix:** a full stream cancels its oldest commands, except commits, once they are 250 ms old, and answers `ServerIsBusy`.
- **Cost:** while a stream is full, a slow command on a healthy range is cancelled too, and the client repeats it.
- **Test:** `TestCommandsForUnavailableRangeDoNotBlockTheirStream`.
