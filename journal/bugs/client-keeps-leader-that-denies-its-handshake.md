# A client never left a former leader that denied its handshake

- **Found by:** model-run tests of the Go client and the gateway.
- **Symptom:** after a store had restarted with a foreign certificate, every call on its former ranges failed with `ErrPermissionDenied`.
- **Cause:** a denied handshake had the code of a denied role, which changes no route. The meta client shared the mistake.
- **Fix:** a denied handshake counts as a lost connection, unless every replica denies it.
- **Cost:** none recorded.
- **Test:** `TestClientLeavesAFormerLeaderThatDeniesItsHandshake`, `TestHandshakeThatEveryReplicaDeniesFailsTheCall`.
