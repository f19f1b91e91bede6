# Connections outlived their certificates

- **Found by:** a model-run reading of the roles.
- **Symptom:** a caller kept its access after its certificate had expired or its authority had been replaced, which is the only revocation.
- **Cause:** only the handshake verified the peer.
- **Fix:** nodes, the gateway and the TiKV front end repeat the verification every minute.
- **A bug of the first version,** found by a model-run test of it: the gateway closed the socket under a running commit, so a planned
  rotation gave every busy connection an unknown outcome. It now asks callers to reconnect first (`TestRotationOfTheAuthorityFailsNoCall`).
- **Cost:** a goroutine for each TLS connection, and a handshake a minute for a gRPC library on the gateway. A cluster whose `node.crt` expires now stops within a minute, not at its next reconnection.
- **Tests:** `TestConnectionEndsWhenEitherSideReplacesItsAuthority`, `TestWatchedListenerClosesAConnectionOfAReplacedAuthority`.
