# Open: many overlapping large batches collapse

- **Found by:** a model-run tester, on real processes that shared three busy cores.
- **Symptom:** callers each credited 1,100 random wallets of 20,000 in one batch, with a deadline of 8 s. In 20 s, 8 callers committed over 430 batches. 64 callers
  committed 31 and 41, while 172 and 161 failed with timeouts or unknown outcomes, not `ErrOverloaded`. A few transfers between those wallets failed too. No answer was wrong.
  In virtual time, 48 such batches take 0.55 s one after another, and about half of them miss a deadline of 2 s when they start together.
- **Cause (read, not traced):** each batch reserves its whole write set, keeps what it has while it waits, and is revoked only by a timer. Each contended key takes one
  of a store's 4,096 waits.
- **Fix:** none yet. An untested idea is to bound the whole-set reservations in progress on a store, and to queue the others by age without keys.
- **Test:** `TestOverlappingLargeBatchesAreNoSlowerThanSequentialOnes` is an expected failure.
