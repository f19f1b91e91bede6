# `status` listed no problems for 3 s after a store was stopped or emptied

- **Found by:** a model-run test of the operator's procedures.
- **Symptom:** a script replaced the disk of each store in turn, each time once `status` listed no problems. All three were emptied within 2 s, and every
  replica was lost.
- **Cause:** a store counts as up until it has sent no heartbeat for 3 s.
- **Fix:** before meta answers that there is no problem, it probes every store for its registration token. That covers a stop, a crash, a pause and another
  directory at the address.
- **Rejected:** reporting only a graceful stop and a waiting registration, which misses a crash.
- **Cost:** such a status takes one probe of each store, and up to 1 s while one is silent. Not measured.
- **Test:** `TestStatusListsAStoreAsSoonAsItHasStopped`.
