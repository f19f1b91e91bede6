# A hot payer lost its rank with its leader

- **Found by:** a restart under load on 60 stores, in work that was not released.
- **Symptom:** a graceful restart of the cashback wallet's leader delayed transfers.
- **Cause:** a new leader starts without ranks. Its first replies made clients send the payer's batches to each hot payee, and those
  homes then took the payer's reservation one after another.
- **Fix:** a client keeps the rank of a key with several hot partners for 3 s after the last reply that repeated it.
- **Result:** in `TestRestartOfHotLeadersFailsNoTransfer` with `-merchant-count 20 -duration 2s`, the slowest transfer of five runs took
  136 to 850 ms of virtual time before, and 110 to 147 ms after.
- **Cost:** a key that has cooled down stays a home for up to 3 s longer.
- **Test:** `TestRankOutlastsAChangeOfLeader`.
