# Hot keys lost their reservations before their groups could commit

- **Found by:** rare failures of `TestHotPayerAndHotPayeesAllProgress` (a median of 2.06 s against a limit of 1.5 s), then by a model-run
  trace of every group and revocation. The traced runs reached 1.28 s; the failure itself did not recur.
- **Symptom:** the busiest merchant committed nothing for 1.7 s, or four of the cashback wallet's groups in a row aborted.
- **Cause:** the TTL was capped by the replication time of the home's own store. On a store with an estimate of 2 ms it stayed near 140 ms,
  while groups took 300 ms because of another store. The payer's reservations expired before its prewrite. A merchant's reservation of its own
  key expired while it waited for the payer's lock, so the payer took the key again, turn after turn.
- **Fix:** the TTL also follows the duration of the home's commits, which excludes the wait in the queue. A group's reservation of its home
  key lasts while it waits for a lock.
- **Result:** the highest of the test's three medians, in ms of virtual time:

  | Code | Runs | The four slowest |
  | --- | --: | --- |
  | Before | 120 | 831, 832, 881, 1,276 |
  | After | 130 | 714, 727, 772, 779 |

  With 40 merchants, 16 runs after the fix had at most 714.

- **Cost:** a home with slow groups reaches the maximum TTL of 1.25 s sooner, and its crash delays its other keys that long.
- **Test:** `TestReservationTTLCoversGroupsOnASlowRemoteRange`, `TestGroupKeepsItsTurnWhileItWaitsForALock`.
