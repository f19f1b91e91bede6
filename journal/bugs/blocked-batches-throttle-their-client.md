# Blocked batches made their client refuse its healthy calls

- **Found by:** a model-run test of [the fix for blocked batches](blocked-batches-hold-healthy-keys.md), on real processes.
- **Symptom:** one client sent large batches to a range without a majority, and small calls to healthy ranges. Once the waiting batches had filled
  their store's budget, every healthy call failed at once with `ErrOverloaded`: 821 of 2,402.
- **Cause:** the client took that refusal for an overload and lowered its limit to 512 calls, all of which the blocked batches then held. The refusal
  of a [dry run](group-shares-a-refusal.md) by an overloaded range had the same effect.
- **Fixed:** the refusal of a dry run counts as a full queue. It sets no limit, and its retries have the separate budget.
- **Failed attempt:** the refusals of a full budget counted so too, and at most 18 of those calls failed. But large batches fill the budget before any other
  sign of overload, so a client no longer slowed down for them. A model-run test overloaded a healthy cluster with batches of 50 KB: it acknowledged 725 to 1,198
  instead of 2,975 to 4,073, with three times as many unknown outcomes. The runs are noisy: 5 of 7 collapsed with the change, 1 of 9 before it, and 0 of 6 without it
  again. That needs no fault, so the change was reverted.
- **Fixed later:** blocked batches [wait in their client](blocked-batches-fill-the-budget.md), so they no longer fill the budget.
- **Cost:** a range that refuses dry runs does not delay the client's new calls. Not measured.
- **Tests:** `TestBatchesThatAnOverloadedRangeRefusesDoNotThrottleTheirClient`, and `TestBlockedBatchesDoNotThrottleTheirClient`, which was an expected failure.
