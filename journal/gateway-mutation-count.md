# The caller counts a transaction's mutations

**Problem.** The gateway committed whatever it had buffered. If a `BufferMutations` was lost, or refused before its id could be read, a commit
wrote the debit without the credit. A delayed duplicate could undo a later mutation. Four fixes had each taught the gateway to find the id in one more kind of
refused request, and [the last case](bugs/private-encoding-leaves-transaction-open.md) showed that this cannot end: a lost request has no bytes to search.

| Option | Result |
| --- | --- |
| A required `expected_mutation_count` in the commit | Chosen. It reveals any loss, or any duplication. It breaks every old caller, with an error that names the field. |
| An optional count | Old callers would keep the bug. Even a commit of an empty transaction needs it, since all of its requests may have been lost. |
| `first_mutation_index` in `BufferMutations` | Added, and optional. A count misses reordering, and a loss beside a duplicate of the same length. Both need a caller that continues without the success of an earlier call. |
| Refusing a request that equals an earlier one | Not built. It needs no field, but a caller may lock a key twice, or set it to 1, 2 and 1, and the gateway receives the same bytes. |
| Acknowledging a duplicate index without effect | Not built. It would make the call safe to repeat, but must keep a digest of each request to notice a caller that reuses an index. |
| A digest of all mutations in the commit | Not built. Each language would need a canonical encoding. |

A mismatch is `INVALID_ARGUMENT`, not `CONFLICT`: a caller that miscounts would retry a conflict for ever. The rollback precedes any prewrite, so a token
that was taken earlier resolves to "not committed", and a repeated commit gets `TRANSACTION_NOT_FOUND`.

**Deleted:** the six decompressors that searched refused requests, the global registration of their names in grpc-go, and the modules for Brotli and LZ4.

**Kept:** the search of uncompressed refused requests, because [an overloaded gateway](bugs/overloaded-gateway-keeps-transactions.md) otherwise fills its table with the
transactions of refused commits. The choice of a server by `User-Agent` has nothing to do with refusals: it [halves the CPU time](gateway.md) of gRPC calls.

**Tests.** `TestOnlyTheSentSequenceOfMutationsCommits` delivers all 31 sequences of up to four copies of two requests. With the checks removed, it fails in every run, as do
`TestCommitWithoutACountNamesTheMissingField` and the two replacements below.

| Removed | Replacement |
| --- | --- |
| `TestCompressedRequestRollsBackItsTransaction`, `TestCompressedRequestIsSearchedAfterDecompression`, `TestZstandardRequestWithALargeWindowRollsBackItsTransaction`, `TestUnreadableRequestKeepsOtherTransactionsOpen` | `TestCommitAfterACompressedRequestWritesNothing`: the request is refused, the commit writes nothing, and other transactions commit. No code depends on the format any more, so it sends gzip and an unknown one. |
| `TestRequestInAPrivateEncodingRollsBackItsTransaction` (an expected failure), `TestReadableRequestWithAnEncodingRollsBackOnlyItsTransaction` | `TestCommitAfterARequestInAPrivateEncodingWritesNothing` |

**Review.** A model-run review that wrote no part of the fix sent a real gateway counts that were null, 0, negative, above 32 bits, strings or misspelled, mutations without an action, and a commit
before its `BufferMutations` in one `ExecuteCalls`. Nothing partial committed. The replacements had lost three cases, which are back: large requests
(`TestCommitAfterALargeCompressedRequestWritesNothing`), wrong names of an encoding, and the check of the refusal and of an unrelated transaction in the private-encoding test.
They no longer require that the refusal itself ends the transaction: it stays open until its commit fails, or until the idle timeout.
