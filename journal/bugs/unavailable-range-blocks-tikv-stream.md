# One unavailable range blocked a TiKV client's other ranges

- **Found by:** a model-run test of the TiKV front end.
- **Symptom:** beside 4,500 reads/s of a range without a majority, commits on a healthy range timed out.
- **Cause:** the protocol has no cancellation, so abandoned commands filled the 4,096 slots of each stream for `--timeout`.
- **Fix:** a full stream cancels its oldest commands, except commits, once they are 250 ms old, and answers `ServerIsBusy`.
- **That was not enough:** on a busy machine, 16,384 retrying commands took the front end's CPU time, and up to 11 of 12 commits still
  timed out. Only 128 commands may now wait for ranges whose replicas keep failing; the others get a region error after 200 ms. Without that
  delay, client-go repeated each read several times, and 4 of 24 commits timed out.
- **Cost:** while a stream is full, a slow command on a healthy range is cancelled too, and the client repeats it.
- **Test:** `TestCommandsForUnavailableRangeDoNotBlockTheirStream`, `TestFewCommandsWaitForAFailingRange`.
