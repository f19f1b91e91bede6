# Built with cgo, a store exceeded its memory limit beside large transactions

- **Found by:** a model-run tester, on real processes: up to 7% above `--memory-limit 1GiB`, beside four concurrent transactions of 500,000 keys of 190 bytes.
- **Causes:**
  - The runtime had a fixed two thirds of the limit, 682 MiB. With 290 MiB from `malloc` and 50 MiB of program pages, nothing was left for the overshoot of a soft limit.
  - No budget counts a checkpoint's copy of the locks, and its batch grew by doubling. In a heap profile of 601 MiB, batches had 258 MiB, for about 100 MiB of keys.
- **Fix:** with cgo, the runtime's limit falls by the recent peak of the resident memory outside it. A checkpoint of 16,384 locks or more measures its pages, and allocates them once.
- **Runs:** one store and those transactions, after reads of 300 MiB that fill the block cache, on 3 cores of a busy host. The figures are the peak resident MiB of single runs.

  | Build | Peak | With 50 other nodes on the same cores |
  | --- | --- | --- |
  | Before | 1,022 | 1,145 |
  | The falling limit alone | 986, 1,021 | 1,233, in a run that was twice as long |
  | Both changes | 956 | Not measured |

- **Failed attempt:** shrinking the block cache by the size of the locks. The memory outside the runtime stayed at 265 to 280 MiB, probably because `malloc` kept the freed blocks, and the peak was 955.
- **Remaining:** the runtime's limit is soft, so a process that is starved of CPU can exceed it. The checkpoint's copy still uses memory that the shares leave unused.
- **Test:** `TestRuntimeLimitFollowsTheMemoryOutsideTheRuntime`, `TestCheckpointOfManyLocksAllocatesAboutItsSize`. No test on real processes fails reliably without the fix.
- **Cost:** with cgo, a read of `/proc/self/statm` every 50 ms, and more collections while the caches are full. A large checkpoint encodes its locks twice.
