# Open: the gateway commits reordered requests that have no index

- **Found by:** a model's review of the stated limits.
- **Symptom:** two `BufferMutations` without `first_mutation_index` set one key. If they arrive in reverse order, or the first arrives twice and the second never, the
  transaction commits the first value. A caller that sends the index, or awaits the success of each call, is not affected.
- **Cause:** `expected_mutation_count` compares only a number, and such requests equal those of another caller that meant this sequence.
- **No fix keeps the documented callers.** One that awaits each call may omit the index, and may set a key to 2 and then to 1. The gateway receives the same bytes, in the same order, from a caller that sent 1 and 2 without waiting.
  It must commit the first, so it commits the second. The narrowest refusal would be of a key that two requests without an index write. That still breaks every awaiting caller that rewrites a key after a read, and protects only
  callers that ignore the manual. Exempting those with a read in between leaves the bug for a request that is delayed past a read.
- **Test:** `TestRequestsWithoutAnIndexCommitOnlyInTheSentSequence` is an expected failure.
