# A starting proxy rejected a request definitely, and then forwarded its duplicate

- **Found by:** a model-run review of [one-phase commits](../fast-path.md). It needs a duplicated frame, which TCP alone does not produce.
- **Cause:** a rejection is final because the leader records the id of every request that it rejects. A proxy that had just restarted rejected a
  request itself, so the leader accepted the duplicate. The client would by then have rolled the secondaries back, or repeated the batch.
- **Fix:** a proxy that lacks the forwarding handler, the method or the peer reports an unknown outcome, as it does for a failed connection.
- **Test:** `TestStartingProxyReportsAnUnknownOutcome` failed in both cases before the fix. It covers the transport, not a whole commit.
