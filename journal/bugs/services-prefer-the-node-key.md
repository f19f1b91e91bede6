# The gateway and the TiKV front end preferred `node.key` to their own key

- **Found by:** a model's review of the stated limits.
- **Symptom:** with both keys in its directory, a service connected with the `node` role, which has every permission.
- **Cause:** [the introduction of `gateway.key`](front-ends-need-node-key.md) kept the former key first.
- **Fix:** a service uses `node.key` only if there is no `gateway.key`.
- **Cost:** a `gateway.crt` that lay unused beside `node.key` must now be valid. A process that can read `node.key` still can, so remove it.
- **Test:** `TestServiceUsesTheNodeKeyOnlyWithoutAGatewayKey`.
