# The documented transfer collapsed at a fraction of the capacity

- **Found by:** a model-run tester, on real processes, with the transfer of docs/payments.md, 8 clients, a cashback payer and no fault.
- **Symptom:** at 9% of the capacity, the customers' p99 reached the deadline of 10 s, and the cashback wallet committed 7 of 94 payments a second.
- **Cause:** two mistakes in [overlap homes](batches-exhaust-the-wait-limit.md).
  1. Three contended keys were taken for three independent queues, but a wallet of the recipe has two, so a payment between two hot wallets has four.
  2. Each client selected the home from the keys that it had seen. A merchant's batches then used several overlap homes, which took turns. The waits renewed the sets.
- **Fix:**
  1. Three keys overlap only if they have the same role: addition, counter, condition or write. An entity's balance, counter and status then count once, whatever their names. The recipe
     forms no set, so its hot wallets do not converge on one store either, as they would have with one client.
  2. A key's leader names the overlap home that competes for it, and a client adopts a lower one than its own. That covers the batches that do form a set, such as those with two additions for each wallet.
- **Rejected:** ignoring only the counters, which confirms the cause. A wallet with a balance and a running total collapsed in the same way.
- **Cost:** a batch with at most two contended keys of each role never uses an overlap home. `competing_overlap_home_key` is an optional field.
- **Tests:** `TestSlowTransfersBetweenWalletsWithSeveralKeysUseNoOverlapHome` and `TestClientsThatKnowDifferentKeysAgreeOnOneOverlapHome`.
