# Without meta, an open snapshot could not read a locked key

- **Found by:** model-run tests of meta and of transactions, which killed two of three meta members; `LoadRows` by reading.
- **Symptom:** each read of a key that was locked during the outage failed at its deadline. A `LoadRows` call blocked all reads
  of its range.
- **Cause:** four steps of a read depended on meta. A store fetched the route to a lock's primary only on demand. A status check
  validated the reader's timestamp at the oracle. Each attempt of a commit marked and latched its lock while it waited for a
  timestamp. Each attempt of a load suspended its range while it waited for one.
- **Fix:** stores cache the whole directory, and reload one page of 128 routes every 2 s. A store remembers that its last request
  to the oracle failed. Until one succeeds, status checks skip the validation, and commits wait for the oracle before they take
  their latch. A load fetches a timestamp before it suspends the range.
- **Limit:** a read can wait for the first request that fails, up to 2 s on each store. A route is missing if all replicas of the
  primary's range have moved since its last reload.
- **Cost:** one directory request from each store every 2 s, memory for every route in each store, and one more timestamp for each
  part of a load. During an outage, a hand-built read ahead of the oracle can abort a transaction whose lock it meets.
- **Test:** `TestLockedKeyIsReadableWithoutMeta`, `TestLockedKeyIsReadableWithoutMetaAfterItsPrimaryHasMoved`,
  `TestLoadDoesNotSuspendReadsWithoutMeta`.
