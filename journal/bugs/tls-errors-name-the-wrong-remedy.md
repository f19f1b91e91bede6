# TLS errors for a wrong host or role blamed the authority

- **Found by:** a model-run test of the clients, on real processes.
- **Symptom:** they named their cause, but ended with "both sides need certificates from the same authority", which was already so.
- **Cause:** every failed verification but an expiry got that remedy.
- **Fix:** an unlisted host and a server without the node role each get their own.
- **Cost:** none; only messages changed.
- **Test:** `TestTLSMismatchesAreDenied`.
