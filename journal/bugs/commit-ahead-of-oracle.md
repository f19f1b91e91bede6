# A commit at timestamp 2^64-1 left its key unwritable

- **Found by:** a model-run test that sent hand-built requests to a store.
- **Symptom:** every later transaction on the key failed with a write conflict.
- **Cause:** stores accepted any timestamp in `Commit` and `ResolveLocks`. Only the front ends validated it.
- **Fix:** a store asks the oracle about a commit timestamp that exceeds its own highest timestamp by over 1 s, and refuses one
  that is ahead with `CODE_FUTURE_TIMESTAMP`.
- **Limit:** a hand-built timestamp within that second delays the writes of its keys by at most 1 s.
- **Cost:** one request to the oracle, on a store that has fetched no timestamp for a second.
- **Test:** `TestCommitTimestampAheadOfTheOracleIsRefused`.
