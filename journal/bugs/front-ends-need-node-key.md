# The gateway and the TiKV front end needed the key of a node

- **Found by:** a model-run reading of the roles.
- **Symptom:** whoever took over a gateway could send Raft messages and administer the cluster.
- **Cause:** only `node.crt` could serve.
- **Fix:** `certs create` also issues `gateway.crt`, with the hosts and the `client` role. Nodes and the command line refuse it as a node.
  A directory with `node.key` works as before.
- **Cost:** a deployment gains only once it has replaced the files.
- **Test:** `TestGatewayServesWithoutTheKeyOfANode`.
