# A node started with a certificate that its peers reject

- **Found by:** a model's review of certificate loading; a test then reproduced it.
- **Symptom:** a node whose `node.crt` lacked its advertised host started without an error, though no peer could connect to it.
- **Cause:** only a reload checked the host, and only if the previous certificate had it.
- **Fix:** every load checks it. The node exits before it opens its data directory, and names the host and the command that adds it.
- **Cost:** none.
- **Test:** `TestStartRefusesACertificateWithoutTheAdvertisedHost`.
