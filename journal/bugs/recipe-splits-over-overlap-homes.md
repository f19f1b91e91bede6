# The documented transfer collapsed at a fraction of the capacity

- **Found by:** a model-run tester, on real processes, with the transfer of docs/payments.md, 8 clients, a cashback payer and no fault.
- **Symptom:** at 9% of the capacity, the customers' p99 reached the deadline of 10 s, and the cashback wallet committed 7 of 94 payments a second. A wallet with a running total instead of
  a counter collapsed in the same way. With one client, all hot wallets converged on one overlap home, and so on one store.
- **Cause:** two mistakes in [overlap homes](batches-exhaust-the-wait-limit.md).
  1. Three contended keys were taken for three independent queues, but a wallet of the recipe has two, so a payment between two hot wallets has four.
  2. Each client selected the home from the keys that it had seen. A merchant's batches then used several overlap homes, which took turns. The waits renewed the sets.
- **Fix:** the keys of one entity count once, and the leaders of hot keys report the lowest overlap home to all clients. [The design](../overlap-agreement.md) has the options and the measurements.
- **Cost:** three optional fields, and one lookup in the rank table for each reservation of a hot key.
- **Tests:** `client/overlap_agreement_test.go`.
