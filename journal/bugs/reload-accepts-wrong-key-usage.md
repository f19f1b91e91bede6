# A reload accepted a certificate without a needed key usage

- **Found by:** a model-run test of [the reload's checks](reload-accepts-unusable-certificate.md).
- **Symptom:** after `node.crt` was renewed with only `serverAuth`, the cluster stopped as its connections were reopened.
- **Cause:** the reload verified the chain for any usage; peers verify it for theirs.
- **Fix:** it verifies `clientAuth`, and for a node also `serverAuth`.
- **Cost:** none.
- **Test:** `TestReloadRefusesACertificateThatCallersWouldReject`.
