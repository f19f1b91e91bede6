# Open: a full TiKV stream evicts one-phase commits

- **Found by:** a model-run tester, on real processes.
- **Symptom:** with 6,000 client-go workers on one connection, `SetEnable1PC(true)` and four pauses of a store of 0.5 s, 3,907 to 5,328 transactions were undetermined. With two phases none was.
- **Cause:** a full stream cancels its oldest commands, and exempts only `Commit`. A cancelled one-phase prewrite has an unknown outcome, which fails the stream and all its commands.
- **Fix:** none yet. Exempting every one-phase prewrite ended the symptom, but lets abandoned ones for an unavailable range occupy the stream. A command should become exempt just before its commit request is sent.
- **Test:** `TestFullStreamAnswersAOnePhaseCommit` is an expected failure. Its control does not fill the stream.
