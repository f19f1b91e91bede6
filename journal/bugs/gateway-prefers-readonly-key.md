# A gateway with `readonly.key` in its directory refused writes

- **Found by:** a model-run test of the gateway.
- **Symptom:** a caller with the client role was told that its certificate has the readonly role.
- **Cause:** the gateway and the TiKV front end selected their certificate as a client command does, with `node.key` last.
- **Fix:** both always use the node certificate, which they already need to listen.
- **Cost:** none.
- **Test:** `TestGatewayWritesAlthoughItsDirectoryHasReadOnlyKey`.
