# Open: a store that reopened after a full disk kept reporting that it catches up

- **Found by:** simulation seed 1132, once. 48 further runs of that seed passed, so it depends on the goroutine schedule.
- **Symptom:** the store's engine failed twice with ENOSPC, and the store reopened within its process. One of its ranges moved another replica
  meanwhile. For the next 93 s, without any fault, its health check reported replicas that catch up, and `status` counted its four ranges as
  under-replicated. No range was reported as unavailable. The run ended before its final read.
- **Cause:** unknown. `status` reported no lagging voter, so the leaders probably saw its logs as current. That points to `Group.hasCaughtUp`
  for a replica that has received no commit index since the start, but the state of its replicas was not logged.
- **Test:** none.
