# A leadership transfer to a silent store delayed writes for a second timeout

**Found by** `TestBatchWaitsOnceForASilentLeaderOfBothRanges`, which failed in 91 of 400 runs once [a fix](empty-store-joins-another-cluster.md) had
shifted the stores' start by some milliseconds.

**How it showed.** A batch took 1.6 s after a store was cut off, instead of 0.8 s.

**Cause.** A range was told to hand over to that store just before its leader had detected the silence. Proposals wait during a transfer, which ended only
after its timeout of 1 s.

**Fix.** The leader also aborts a transfer once the target is unreachable. The test then passed in 400 of 400 runs, unchanged.

**Cost.** None measured.

**Test.** `TestTransferToASilentVoterEndsWithItsDetection`.
