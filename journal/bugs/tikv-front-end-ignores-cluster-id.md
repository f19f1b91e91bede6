# The TiKV front end served a client of another cluster

- **Found by:** a model-run test of the TiKV front end.
- **Symptom:** after a front end of cluster B took the address, a transaction of cluster A read B's value, and its client
  deleted B's rows.
- **Cause:** only the timestamp stream compared the cluster id.
- **Fix:** every read, write and placement driver call compares it. A commit gets a transport error, because an earlier
  attempt may have committed in the right cluster.
- **Rejected:** the text "mismatch cluster id", on which client-go terminates the whole application.
- **Cost:** none.
- **Test:** `TestRequestsOfAnotherClusterAreRefused`.
