# `range check` failed on a healthy cluster after a partition

- **Found by:** a model-run test, as a lead. A test and real processes then reproduced it.
- **Symptom:** 10 s after a partition had healed, and a minute after it in virtual time, the check exited with 1. One voter had
  "forwarding failed: … i/o timeout" instead of a checksum.
- **Cause:** the leader had reached that voter [through a proxy](partial-partition-stops-calls.md), which then lost the voter too. Both bulk connections were
  idle, so neither was redialed. The proxy answered the next call with its old failure, and the check made only one attempt.
- **Fix:** if a failure ends the use of a proxy, the leader requests the checksum once more, on the direct connection.
- **Cost:** up to one more dial timeout of 1 s, if the voter is still unreachable. Not measured.
- **Test:** `TestRangeCheckPassesAfterAHealedPartition`. Three runs on real processes passed.
