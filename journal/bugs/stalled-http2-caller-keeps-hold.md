# An HTTP/2 caller that stopped reading held back GC without a limit

- **Found by:** a model-run review of the gateway; a test then reproduced it.
- **Symptom:** five minutes after a caller had stopped reading its socket during `ScanRange`, the scan's hold was still
  renewed.
- **Cause:** net/http enforces a stream's write deadline by sending a reset, which waited behind the blocked write.
- **Fix:** a connection that accepts no byte for a minute is closed.
- **Cost:** none.
- **Test:** `TestHTTP2CallerThatStopsReadingLosesItsHold`.
