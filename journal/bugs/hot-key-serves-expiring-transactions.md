# An overloaded key gave its turns to transactions that were about to expire

- **Found by:** a model-run tester, on real processes, with `RunTransaction` calls at three times the capacity of one key and a deadline of 5 s.
- **Symptom:** about a tenth of the key's capacity committed.
- **Cause:** waiters are served oldest first, and waited until their contexts ended. In a standing queue the oldest has less time left than an attempt takes.
- **Fix:** a waiter leaves the queue once it has less than twice its reservation's TTL left, which follows the duration of its attempt, or a third of the time that it had on arrival. The
  call still returns when its context ends, with the same error.
- **Rejected:** sending the deadline to the leader, which could reject a hopeless waiter at once. It would change the error of `RunTransaction`, and needs an estimate of the queue's rate.
- **Cost:** a transaction does not get a turn that becomes free in that last part, at least 100 ms for a long deadline. Write sets that are reserved as a whole wait as before.
- **Test:** `TestOverloadedKeyGivesNoTurnToATransactionThatIsAboutToExpire`, which committed nothing before.
