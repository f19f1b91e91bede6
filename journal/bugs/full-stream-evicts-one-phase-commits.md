# A full TiKV stream evicted one-phase commits

- **Found by:** a model-run tester, on real processes.
- **Symptom:** with 6,000 client-go workers on one connection, `SetEnable1PC(true)` and four pauses of a store of 0.5 s, 3,907 to 5,328 transactions were undetermined. With two phases none was.
- **Cause:** a full stream cancels its oldest commands, and exempts only `Commit`. A cancelled one-phase prewrite has an unknown outcome, which fails the stream and all its commands.
- **Fix:** the coordinator announces a request that may commit, and the stream then stops evicting that command. An earlier cancellation is a definite failure.
- **Rejected:** exempting every one-phase prewrite. Abandoned ones for an unavailable range would occupy the stream.
- **Cost:** a command whose commit was sent stays on the stream until its outcome or its timeout, as a `Commit` does.
- **Test:** `TestFullStreamAnswersAOnePhaseCommit`. Its control does not fill the stream.
