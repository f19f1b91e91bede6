# Calls that an outage blocked delayed their client's other calls

- **Found by:** two model-run testers, on real processes with five stores.
- **Symptom:** while one range had no majority, a client's transfers between healthy ranges fell from 100 to about 4 a second after their hot wallet had been busy once. Beside calls on one wallet that
  the outage had left locked, transfers in its healthy range took up to 7.6 s, and most reads there failed. Only the reads had done so in the release.
- **Causes and fixes:**

  | Cause | Fix |
  | --- | --- |
  | A batch kept the token of its hot key while it waited for the unavailable range. | It returns the token, and waits for another afterwards. |
  | The retries of the locked key emptied the budget of its range. | While a range has a leader, each key has its own budget for delays. |
  | `CODE_UNAVAILABLE` for a lock without a status marked the healthy route as failed. | That error names the key, and keeps the route. |
  | Reads that waited for the primary's status counted as the store's load. | They are exempt, up to half of the limit on pending requests. |
  | Those reads also filled their client's limit. | After a look-up has failed, one read waits for the next. The others fail at once, and wait for their key's budget. |
  | A commit that waited for the locked key made its whole range count as unresponsive. No other commit was then sent that could have shown otherwise. | A probe of the leader ends that state. The client also learns from `errHotKeyBusy` that the key is hot. |
  | After a failover of the healthy range, the blocked reads took its tokens and waited for the lock again. Other reads took up to 8 s. | Any success in a range pays for the retries that wait for it. |

- **Cost:** delays of many different keys in a range with a leader are paced only by the client's limit and the backoff. A store of the release names no key, so its clients still change their route.
  A busy client now keeps sending commits to a range that confirms its leader while its disks hang, as an idle client always did.
- **Tests:** `TestBatchesThatWaitForAnOutageHoldNoTokenOfAHotKey`, `TestKeyWithAnUnavailablePrimaryDelaysNoRetryInItsRange`, `TestBatchesOnALockedKeyDelayNoBatchInItsRange`,
  `TestRetriesThatBlockAfterAFailoverDelayNoOtherRetry`, `TestReadsOfALockedKeyWaitInTheirClient` and `TestReadsOfALockedKeyCauseNoRejectionOfOtherReads`.
