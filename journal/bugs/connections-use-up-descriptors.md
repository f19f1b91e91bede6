# Connections took the descriptors that storage needs

- **Found by:** a model-run test with a limit of 256 files and 300 idle `/health` connections.
- **Symptom:** the store exited.
- **Cause:** the HTTP, gateway and TiKV listeners had no limit, and those of the transport and of Pebble's table cache were 16,384
  whatever the process was allowed.
- **Fix:** `process.DescriptorBudget` divides the limit. Three listeners use `netutil.LimitListener`. With that alone, idle
  connections would keep `/health` from being accepted, so that port has no keep-alive.
- **Rejected:** the same listener for the transport. It hides the `*net.TCPConn` that the direct socket calls need, and cannot
  prefer a Raft peer. A node marks its hello instead, and the oldest unfinished handshake yields to a new socket.
- **Cost:** two flags in the hello of wire 3, and a connection for each scrape. Outgoing connections, up to three for each other
  node, are not bounded.
- **Tests:** `TestIdleConnectionsLeaveDescriptorsForStorageAndPeers`, `TestStoreConnectsWhileClientsAreRefused`.
