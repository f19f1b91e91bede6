# Readers of a damaged table delayed its repair by up to a minute

- **Found by:** a model-run test of damaged tables on real processes with busy cores, as stalls of 10 to 15 s.
- **Symptom:** under repeated range checks, up to 58 s passed between the failure of the engine and the repair. The store served nothing meanwhile.
- **Cause:** [each read of a failed engine sleeps 500 ms](failed-engine-spins.md). Pebble lets one reader at a time load a block, so the delays
  of a block's readers add up, and the store closes its engine only after all of them.
- **Fix:** the delay is 1 ms once the engine has begun to close. In 37 repairs, none then waited more than 0.5 s.
- **Rejected:** no delay at all. Pebble's collector of statistics would spin until the engine is closed.
- **Cost:** that collector makes up to 1,000 attempts a second, without I/O, while the store closes.
- **Test:** `TestReadersOfAFailedEngineDoNotDelayItsClose`.
