# `CompareAndSwap` failed after 41 s instead of at once

- **Found by:** a model-run test of the TiKV front end.
- **Cause:** client-go sends it as a unary call, and retries the code `Unimplemented`. Without batching, every refusal had
  this delay.
- **Fix:** the unary methods of unsupported features answer in their response type.
- **Cost:** none.
- **Test:** `TestUnaryCallsAreRefusedInTheirResponse`.
