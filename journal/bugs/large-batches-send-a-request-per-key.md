# Overlapping large batches slowed unrelated payments

- **Found by:** a model-run test of [the fix for overlapping batches](overlapping-batches-livelock.md), which caused it.
- **Symptom:** 16 callers that each paid 1,000 of 2,000 wallets slowed payments on other keys 5 to 19 times, and missed deadlines of 10 s.
- **Cause:** each busy key had its own goroutine, reservation request, yield requests and priority updates. The latter two also built a
  routing error in a local attempt before each remote call.
- **Fix:** a batch of over 64 keys again waits in one request for each range, and continues as a transaction if it keeps losing. Its
  requests get no priority updates. The local attempts test leadership first.
- **Result:** 3 real stores on 3 cores of a loaded machine, 10 s of that load.

  | Build | Unrelated payments | Payouts | Missed deadlines |
  | --- | --: | --: | --: |
  | Before, 1 run | 2,285 | 11 | 11 |
  | After, 2 runs | 11,404 and 15,688 | 47 and 55 | 0 |

- **Failed attempt:** a limit of 128 keys. Beside 128 callers with 120 of 240 keys, 1,810 payments committed, against 12,733 with 64.
  Most of those payouts miss 10 s with either limit, as they did before wound-wait.
- **Cost:** overlapping batches of over 64 keys lose the gain of wound-wait. 16 callers commit about 6/s with 100 of 200 keys; under
  wound-wait they reached 21 to 50/s with 125 of 250.
- **Test:** `TestOverlappingLargeBatchesSendNoRequestPerKey`.
