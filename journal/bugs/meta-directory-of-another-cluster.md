# A meta member ran on the directory of another cluster, and took its clients

- **Found:** by a model-run check of the documented guarantees.
- **Symptom:** the member kept running, and new clients that it answered first stayed bound to the wrong cluster.
- **Cause:** a member ignored a probe that failed with another cluster id, and a client took the first endpoint that answered.
- **Relatives:** an empty member joined the cluster of the lowest address; a restarted store exited, blaming its own directory, if
  only the foreign member answered; an open client failed its calls when the foreign member took the address of the leader. An emptied
  member whose peers were down advised `perkv init` without a condition.
- **Fix:** each of them counts the answers. A member stops checking once it has had a leader and a peer, since otherwise a stale
  `--join` and a partition would stop a healthy one.
- **Cost:** a new client waits for the answers of a majority of its endpoints, or for 3 s, or for half of its deadline.
- **Remaining:** a new client that reaches the foreign member and no other endpoint binds to it, [until another answers](client-stays-in-another-cluster.md).
- **Tests:** `test/scenarios/foreign_meta_test.go`.
