# Blocked batches made their client refuse its healthy calls

- **Found by:** a model-run test of [the fix for blocked batches](bug-blocked-batches-hold-healthy-keys.md), on real processes.
- **Symptom:** one client sent large batches to a range without a majority, and small calls to healthy ranges. Once the waiting batches had filled
  their store's budget, every healthy call failed at once with `ErrOverloaded`: 821 of 2,402.
- **Cause:** the client took that refusal for an overload and lowered its limit to 512 calls, all of which the blocked batches then held. The refusal
  of a [dry run](bug-group-shares-a-refusal.md) by an overloaded range had the same effect.
- **Fix:** these refusals, and that beyond 16,384 batches, count as a full queue. They set no limit, and their retries have the separate budget.
- **Limit:** while blocked batches fill the budget, that store [refuses healthy batches too](bug-blocked-batches-fill-the-budget.md).
- **Cost:** a client whose large batches fill the budget backs off for each of them, but does not delay its new calls.
- **Test:** `TestBlockedBatchesDoNotThrottleTheirClient`.
