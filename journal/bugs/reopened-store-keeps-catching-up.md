# Open: a replica took no entries after its store had reopened

- **Found by:** simulation seed 1132, once. About 200 further runs of that seed passed, and so did 386 short runs with only exhausted disks and kills.
- **Symptom:** the store's engine failed twice with ENOSPC, and the store reopened within its process. One of its ranges moved another replica
  meanwhile. For the next 93 s, without any fault, its health check reported replicas that catch up, and `status` counted its four ranges as
  under-replicated. No range was reported as unavailable, and commits continued. The run ended before its final read.
- **Cause:** unknown. Meta discounts a store that is up only for a crash loop, a stall or a stuck voter, and `status` would have named a stall. So at least one
  replica probably acknowledged no entries. The message about catching up hides that about a stuck voter.
- **Ruled out, by reading:** a lost heartbeat, which the periodic audit repeats. Two candidates remain: a fence that one peer did not lift, and a
  snapshot that the store kept rejecting. The state of the replicas was not logged.
- **Test:** none.
