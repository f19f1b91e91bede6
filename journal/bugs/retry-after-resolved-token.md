# RunTransaction committed after its token had resolved as not committed

- **Found by:** a model-run test of commit outcomes.
- **Symptom:** the function saved its token, and `ResolveCommit` reported it as not committed, after which the work may be
  repeated. `RunTransaction` then ran the function again and committed, so the work was done twice.
- **Cause:** a token identifies one attempt. Its resolution rolls that attempt back, which `RunTransaction` took for a conflict.
- **Fix:** an attempt whose token was taken is the last. Stopping only after a resolution is not enough, because the token of an
  attempt that lost an ordinary conflict can be resolved before the next token is saved.
- **Alternative:** one token for all attempts, as a batch has. It would report an aborted attempt's token as committed, which
  changes the meaning of tokens that programs already record.
- **Cost:** such a call returns `ErrConflict`, and its caller repeats it. The history driver takes the token of a retried
  transaction after the attempt, so that it still exercises retries.
- **Test:** `TestTokenPreventsAnotherAttemptOfRunTransaction`.
