# An absent store without replicas suspended a voter

- **Found by:** a model-run test of the core on real processes.
- **Symptom:** a voter crashed together with an unrelated store, and another replica moved before it restarted. It stayed suspended, and one more failure
  stopped the range.
- **Cause:** the source of the move reported no log, so the absent store could have replaced it. A suspended replica takes no entries, and never
  learnt the real membership.
- **Fix:** answers include the membership. A replica is not suspended if the newest one leaves no doubt, and its store keeps asking while any replica
  is suspended.
- **Cost:** one membership for each shared range in an answer, in wire 3, and five queries per second to each peer during a suspension.
- **Test:** `TestAbsentStoreWithoutReplicasSuspendsNoVoterAfterAMove`.
