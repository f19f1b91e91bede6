# Open: the gateway commits reordered requests that have no index

- **Found by:** a model's review of the stated limits.
- **Symptom:** two `BufferMutations` without `first_mutation_index` set one key. If they arrive in reverse order, or the first arrives twice and the second never, the
  transaction commits the first value. A caller that sends the index, or awaits the success of each call, is not affected.
- **Cause:** `expected_mutation_count` compares only a number, and such requests equal those of another caller that meant this sequence.
- **Fix:** none yet. The gateway cannot tell the two callers apart, so it would have to require the field, which breaks every caller that omits it.
- **Test:** `TestRequestsWithoutAnIndexCommitOnlyInTheSentSequence` is an expected failure.
