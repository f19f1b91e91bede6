# An oversized gateway request looked like overload

- **Found by:** a model-run test of the gateway.
- **Symptom:** a request above 8 MiB got `resource_exhausted` without a detail, which the docs call an unknown outcome, to be retried.
- **Cause:** Connect and grpc-go enforced the limit with their own error.
- **Fix:** the gateway's readers refuse first, with `TOO_LARGE`.
- **Cost:** on grpc-go, every request is copied once before it is decoded.
- **Test:** `TestOversizedRequestIsTooLarge`.
