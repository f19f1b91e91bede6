# Replacing node.key dropped every host from the certificate

- **Found by:** model-run tests of the connectors and of the operator's tools.
- **Symptom:** after the documented replacement of the key, `node.crt` listed only loopback, and every new connection
  failed.
- **Cause:** `listNodeHosts` loaded the certificate together with the deleted key, and took any error for "no hosts".
- **Fix:** it parses the certificate alone, and `certs create` fails if that file is unreadable.
- **Cost:** none.
- **Test:** `TestReplacedNodeKeyKeepsHosts`.
