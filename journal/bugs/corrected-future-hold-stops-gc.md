# A hold that was moved from a future time to an earlier one stopped GC until the former

- **Found by:** a model-run tester, on real processes. It was a regression of [the fix for delayed requests](delayed-gateway-hold-request.md).
- **Symptom:** a gateway's caller held a wrong date 300 days ahead, and corrected it under the same name. The hold then had the earlier timestamp with the later expiry, so GC stopped for 300 days, although both TTLs were 2 s.
- **Cause:** the correction may be a delayed copy, so the hold must keep the future time. But a hold could only defer a move to the newest request, and only a later request made that move.
- **Fix:** a hold has a list of stages, each a timestamp with its own expiry, and meta's tick drops the expired ones. A new stage extends its predecessor if that adds at most the request's TTL, and the predecessor is not the first,
  which a caller that keeps moving its hold would otherwise extend for ever.
- **Rejected:** two stages, as before, in either order. A caller that keeps moving a hold beside a future stage needs three.
- **Cost:** up to 8 stages in such a hold. Beyond that, the last two become one. The wrong date stays held for its own TTL, unless the caller deletes the hold.
- **Test:** `TestCorrectedFutureHoldProtectsEachTimeOnlyForItsTTL`, `TestStagesKeepEveryPromiseAndDelayGCByAtMostTwiceTheTTL`. `TestDelayedWatchPageShortensNoLaterHold` had expected the delayed cursor to stay held
  for the later call's TTL, which is this bug. It now expects each timestamp for its own TTL.
