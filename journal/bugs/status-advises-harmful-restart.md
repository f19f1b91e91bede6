# `status` advised restarting stores that only could not reach meta

- **Found by:** a model-run test of the status on real processes.
- **Symptom:** two of three stores could not dial meta. Every write succeeded, but `status` reported a lost majority, the alert
  fired, and `/health` was 200. After the advised restart the stores could not register, and every range stopped. `/health` was
  also 200 when no store reached any peer.
- **Cause:** meta took a store without heartbeats for a stopped one, and a store learnt of its faults only from the responses to
  its heartbeats.
- **Fix:** heartbeats name the peers that a store hears, and meta also probes silent stores. A silent store that is seen to run
  counts toward the majority of its ranges, and `status` says to check its network and keep it running. A store answers 503 after
  5 s without meta, or without any peer.
- **Cost:** one probe a second for each store that is down. Every store answers 503 during a meta outage, so `/health` must not
  trigger restarts. A range whose leader cannot reach meta still counts as unavailable, since nothing reports it.
- **Tests:** `TestStoresThatCannotReachMetaAreNotTakenForStopped`, `TestStoreThatReachesNoPeerIsUnhealthy`.
