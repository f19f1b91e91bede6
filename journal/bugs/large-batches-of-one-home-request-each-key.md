# Large batches of one home sent a request for each key

- **Found by:** `TestOverlappingLargeBatchesSendNoRequestPerKey`, which failed in about 2% of its runs, with up to 4,340 requests against a limit of 2,000.
- **Cause:** [the limit on separate requests](large-batches-send-a-request-per-key.md) covered only a batch's first request. If a group had consumed keys that
  another large batch of its home needed, each was requested separately, with its own yields and priority updates.
- **Fix:** keys that only large batches need are requested together, in one request for each oldest batch and range. The unchanged test then counted at most
  414 requests in 600 runs.
- **Regression:** [the first version exceeded the limit of a reservation](joint-reservation-exceeds-its-limit.md).
- **Cost:** such batches also wait by timers instead of wound-wait, like large batches of different homes. One more pass over a home's members for each
  renewed key; not measured separately.
- **Test:** `TestLargeBatchesOfOneHomeSendNoRequestPerKey`: a median of 42 requests, against 1,672 without the fix.
