# A hot payer's batches used the turns of a busy merchant one at a time

- **Found by:** a load of the documented transfer on real processes, at 6,400/s with 8 clients, after [its collapse](recipe-splits-over-overlap-homes.md) was fixed.
- **Symptom:** without a fault, the cashback wallet's p99 was 1.3 to 4.7 s in most intervals. Its payments to the busiest merchant got no reply within 2 s.
- **Cause:** a home keeps the claims of a batch that three groups have bypassed, and admitted no younger batch with one of them until that batch had left. Every batch of the recipe has the payer's
  counter as a claim, so each one that waited for a merchant was soon bypassed. It then committed alone, and so did the next: about 12 payments a second, of 40 that arrived.
- **Fix:** once the protected batch is ready, younger ones join its group.
- **Result:** a p99 of 243 to 313 ms in one run of the same load. After a pause of all nodes for 3 s, that returned within 12 s, without a failed call.
- **Cost:** none measured.
- **Test:** `TestBatchesOfAHotPayerShareTheTurnsOfAHotMerchant`, whose slowest batch took 0.9 to 1.2 s before and 0.2 s after.
