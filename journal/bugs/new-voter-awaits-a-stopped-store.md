# A new voter waits for a store that had stopped gracefully (open)

- **Found by:** the [restart search](../restart-search.md).
- **Symptom:** voter S of three stops gracefully. Another replica moves to N, which crashes within a second and restarts. The range has no leader until S starts, or is declared lost.
- **Cause:** a stopping store fences only the peers that it monitors, and N had not yet fenced S.
- **Not fixed:** S could fence every store, but its record would then grow with the cluster. Skipping S without a fence would drop the position that detects an old disk of N.
  Neither was built. [Recorded voters](../recorded-voters.md) do not help: a move can end before any store has fenced S, so its leader has no fence to pass on. Nothing is lost, and the wait ends with the maintenance of S.
- **Test:** `TestNewVoterDoesNotAwaitAStoreThatHadStoppedGracefully`, an expected failure.
