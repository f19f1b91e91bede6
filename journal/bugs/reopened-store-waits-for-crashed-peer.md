# A store that reopened waited for a crashed peer

- **Found by:** a model-run test of real processes, with a flipped bit in a table of one store and a crash of another.
- **Symptom:** the failover made the first store read the damaged block before it had fenced the second. Every range of the two then stayed
  unavailable until the crashed store returned or was declared lost.
- **Cause:** a store reopens within its process after damage, a full disk or a lost registration. It treated that as a crash, after which
  its disk may lack its last syncs. Only a graceful stop left a stop record.
- **Fix:** the process passes the stop record of each closed host to the next. The version of the fence record still invalidates it if another
  process has used the id meanwhile.
- **Cost:** none.
- **Test:** `TestStoreThatReopensForADamagedTableWaitsForNoCrashedPeer`.
