# A range with a large value was never copied over a slow link

- **Found by:** a model-run test with links of 2 Mbit/s, repeated in virtual time.
- **Symptom:** a range with a value of 4 MiB stayed under-replicated.
- **Cause:** a chunk holds at least one whole record, and the receiver abandons a transfer after 10 s without a chunk.
- **Fix:** chunks travel in steps. Their size limit starts at 64 KiB, and follows what the link carries in a second.
- **Cost:** one more field in a snapshot's step, and three more round trips at the start of a large snapshot.
- **Test:** `TestReplicasAreCopiedOverASlowLink`.
