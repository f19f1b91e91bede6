# After GC, a one-phase TiKV commit read as rolled back at its other keys

- **Found by:** a model-run tester, on real processes, with client-go and `SetEnable1PC(true)`.
- **Symptom:** once GC had collected the versions, `GetTxnStatus` reported the committed transaction as rolled back at each key of the primary's range other than the primary.
- **Cause:** GC keeps no outcome for the secondaries of a native transaction, which `Apply` recognizes by their leader-timed locks. The locks of a one-phase commit
  are leader-timed for every coordinator.
- **Fix:** the request has `is_external`, and the leader then omits `flagMarksSecondaries` from the commit. Every release reads that encoding, so it needs no gate. A commit
  that a leader or a front end of the previous release has handled keeps its outcome only at the primary: its records do not differ from native ones.
- **Cost:** such a transaction has an outcome for each key, as one with two phases has.
- **Test:** `TestStatusCheckResolvesBelowTheGCSafePoint`.
