# A removed store rejoined

- **Found:** by a model-run test of the operator's tools.
- **Symptom:** a store that was stopped right after `node remove --wait`, or was down during it, logged that its disk was "corrupt or
  older" at its next start, and joined under a new id.
- **Cause:** only a file that the store wrote after its last heartbeat told a removal from a replacement.
- **Fix:** meta records that it drained the id, and says so at registration. A store whose id was replaced reports that cause.
- **Cost:** one new meta command. Stores that the first release removed still depend on their file.
- **Test:** `TestStoreThatMissedItsRemovalDoesNotRejoin`.
