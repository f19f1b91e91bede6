# Connections outlived their certificates

- **Found by:** a model-run reading of the roles.
- **Symptom:** a caller kept its access after its certificate had expired or its authority had been replaced, which is the only revocation.
- **Cause:** only the handshake verified the peer.
- **Fix:** nodes, the gateway and the TiKV front end repeat the verification every minute.
- **Regression:** [a rotation failed running calls](rotation-fails-gateway-calls.md).
- **Cost:** a goroutine for each TLS connection, and a handshake a minute for a gRPC library on the gateway. A cluster whose `node.crt` expires now stops within a minute, not at its next reconnection.
- **Tests:** `TestConnectionEndsWhenEitherSideReplacesItsAuthority`, `TestWatchedListenerClosesAConnectionOfAReplacedAuthority`.
