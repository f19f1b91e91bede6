# A reload accepted certificates that every caller rejects

- **Found by:** model-run tests of certificate rotation.
- **Symptom:** new connections failed after a node loaded a pair that `ca.crt` had not signed, that was not yet valid,
  or that lacked its host. A failed reload logged nothing, and an expired certificate got the hint about authorities.
- **Cause:** the reload checked only the key, the role and the expiry, and discarded its error.
- **Fix:** it verifies the chain and the advertised host, keeps the previous files if they passed and the new ones do
  not, and logs each distinct error once. An expiry has its own hint. docs/security.md has the Go example that
  docs/client.md refers to.
- **Cost:** one chain verification for each change of the files, and for each handshake while they are refused.
- **Test:** `TestReloadRefusesACertificateThatCallersWouldReject`, `TestChangedFilesApplyWithoutRestart`,
  `TestDocumentedTLSConfigConnects`.
