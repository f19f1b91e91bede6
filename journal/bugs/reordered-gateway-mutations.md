# The gateway committed reordered requests that had no index

- **Found by:** a model's review of the stated limits.
- **Symptom:** two `BufferMutations` without `first_mutation_index` set one key. If they arrived in reverse order, or the first arrived twice and the second never, the
  transaction committed the first value. A duplicate also replaced a lost request for other keys.
- **Cause:** `expected_mutation_count` compares only a number, and such requests equal those of another caller that meant this sequence.
- **Fix:** from the first request without an index, the gateway records the keys of each request. It rolls back if two requests write one key, or one adds only locks that are
  already there. All other requests commute, and every duplicate meets one of the two conditions. Locking a key and writing it later, as the manual suggests, needs no index.
- **Options:** the gateway receives the same bytes from a caller that awaits each call, so some callers must change.

  | Option | Why not |
  | --- | --- |
  | Always require the index | It also breaks the callers that write each key once. |
  | Reject only requests that overlap in the gateway | A caller that does not await its calls can send B and then A, and the gateway can finish A before B arrives. |
  | Accept a repeated key after a read | A request that is delayed past the read still commits. |
  | Compare only the requests without an index | Two of them can change places around one that has an index. |

- **Cost:** a caller that writes one key in two `BufferMutations` must send the index, and gets an error that says so. A transaction without indexes keeps a hash of each key.
- **Test:** `TestRequestsWithoutAnIndexCommitOnlyInTheSentSequence`, whose five cases commit without the fix, and `TestRequestsThatCommuteNeedNoIndex`.
