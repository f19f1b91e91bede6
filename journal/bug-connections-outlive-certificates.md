# Connections outlived their certificates

- **Found by:** a model-run reading of the roles.
- **Symptom:** a caller kept its access after its certificate had expired or its authority had been replaced, which is the only revocation.
- **Cause:** only the handshake verified the peer.
- **Fix:** nodes, the gateway and the TiKV front end repeat the verification every minute.
- **Cost:** a goroutine for each TLS connection. A cluster whose `node.crt` expires now stops within a minute, not at its next reconnection.
- **Tests:** `TestConnectionEndsWhenEitherSideReplacesItsAuthority`, `TestWatchedListenerClosesAConnectionOfAReplacedAuthority`.
