# Batches wait in cycles when many keys become hot at once

- **Found by:** `TestTenWalletsThatPayEachOtherMakeProgress`, whose bound had been raised from 500 ms to 1 s, and a model-run trace.
- **Symptom:** 1,000 callers start on ten wallets. In 3 of 30 runs a batch took over 500 ms of virtual time, at most 679.
- **Cause:** before the keys have ranks, batches land on shared homes and on homes that the ranks later contradict. There they hold one hot key
  while they wait for another, and only a revocation ends the cycle, after up to a TTL of 136 ms. Only the batch that first requested a key
  could be redirected; those that joined its claim stayed.
- **First fix:** the renewed request for a claim may redirect too.
- **Result:** the slowest batch of a run, in ms. The last four variants were added to the fix and not kept: none removed the tail.

  | Variant | Runs | Median | The three slowest |
  | --- | --: | --: | --- |
  | Before | 28 | 315 | 429, 492, 508 |
  | The fix | 99 | 256 | 376, 377, 421 |
  | A free key redirects too | 80 | 232 | 406, 409, 432 |
  | That, and 10 redirects instead of 3 | 90 | 203 | 381, 420, 671 |
  | A shared home evicts batches whose keys have high ranks | 80 | 237 | 320, 330, 369 |
  | That, and a free key redirects | 80 | 205 | 304, 313, 381 |

- **Second fix:** some cycles remained, and nothing bounded their number. A home now [yields to an older batch](overlapping-batches-livelock.md)
  at once. In 37 runs the median was 174 ms, and the three slowest took 213, 214 and 226 ms.
- **Cost:** more batches are redirected, at one round trip each, and at most three times as before.
- **Test:** `TestBatchesThatJoinAClaimCanBeRedirected`. `TestTenWalletsMeetTheLatencyBoundFromAColdStart` asserts 500 ms.
