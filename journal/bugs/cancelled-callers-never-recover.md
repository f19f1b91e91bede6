# Callers that cancel never recovered from a queue in their client

- **Found by:** a model-run tester, on real processes, for the budget of a hot key. The model of the limiter then showed the same for the queue of new calls.
- **Symptom:** callers cancelled their contexts after 1 s, as an HTTP handler's does. After one transaction had held a hot wallet for 2.5 s, their client committed nothing on it for as long as the load
  lasted, with idle stores. In the model, one such client committed nothing during a surge of 1.5 times the capacity, nor at 65% of it afterwards.
- **Cause:** both queues served the oldest call, and recognized a late one only by its deadline. Once a queue was as old as the callers' timeout, each call was cancelled just after its start.
  It earned no token and no throughput, so the queue never became shorter.
- **Fix:** an attempt that its context has cut short passes its token to the newest waiter. A standing queue of new calls starts the newest first while callers cancel one call for each eight that succeed.
- **Rejected:** taking the age of a cancelled call for the timeout of the others. One caller that cancels at once would have all waiting calls rejected, whereas a wrong order fails none.
- **Result:** in the model, 93 to 100% of the capacity commits at 1.5 and 3 times the capacity, with 1 and 48 clients, instead of 0 to 71%.
- **Cost:** in such an overload, a call that never ends waits in the queue until the load falls.
- **Tests:** `TestHotKeyRecoversForCallersThatCancel` and `TestSurgeOfCallersThatCancelKeepsTheGoodput`.
