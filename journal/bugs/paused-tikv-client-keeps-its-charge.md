# A paused TiKV client kept its part of the read budget

- **Found by:** a model-run test of [the front ends' bounds](front-ends-exceed-memory.md).
- **Symptom:** a paused TiKV client kept its part without end.
- **Cause:** nothing closed its connection.
- **Fix:** the front end drops silent clients (6ebfee1). A paused caller of the gateway keeps its part until the write times out.
- **Cost:** none recorded.
- **Test:** `TestSilentClientLosesItsConnection`.
