# Prewrites that named each other as the primary locked their keys for good

- **Found by:** a model-run test of the TiKV front end with hand-built requests.
- **Symptom:** after a prewrite of `a` with the primary `b`, and of `b` with the primary `a`, neither key could be read or written,
  and GC stopped in the whole cluster.
- **Cause:** a key refuses a status check if its own lock names another primary. Readers, writers, the sweep and GC retried that
  refusal without end.
- **Fix:** no well-formed transaction causes that refusal, so the store that receives it rolls its own lock back. A read passes the
  lock only after its removal is replicated.
- **Cost:** a malformed transaction whose primaries form a chain could commit without the keys at its start, until [a later fix](tikv-chain-of-primaries.md).
- **Test:** `TestLocksWithCyclicPrimariesExpire`.
