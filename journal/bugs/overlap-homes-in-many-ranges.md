# Overlap homes in many ranges missed deadlines at moderate load

- **Found by:** a model-run test of [the fix for a spreading outage](overlap-home-spreads-an-outage.md), which caused it, on real processes. It was never released.
- **Symptom:** 256 callers with 8 of 200 wallets in 48 to 200 ranges missed a deadline of 5 s in 5 of 5 runs, and so did two-wallet payments beside
  them. Without overlap homes, none of 5 runs did.
- **Cause:** each range had an overlap home, so groups were small. Each home waited for nearly every key, and updated the priority of all its claims
  whenever its oldest member left.
- **Fix:** overlap homes are removed. They had also cost 22 to 32% of the rate of payments with two common fee wallets, and a quarter
  beside transactions on the same keys.
- **Cost:** [the wait limit](batches-exhaust-the-wait-limit.md) is an open bug again.
- **Test:** none, since the mechanism is gone.
