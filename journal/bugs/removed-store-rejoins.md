# A removed store rejoined

- **Found:** by a model-run test of the operator's tools.
- **Symptom:** a store that was stopped right after `node remove --wait`, or was down during it, logged that its disk was "corrupt or
  older" at its next start, and joined under a new id.
- **Cause:** only a file that the store wrote after its last heartbeat told a removal from a replacement.
- **Failed attempt:** recording the removal when it ends. A draining node still rejoined if its disk turned out to be old or corrupt,
  and a start without its mount cancelled the removal.
- **Fix:** meta records the request when it accepts it, and applies it to the id and to a successor from the same directory. A
  store whose id was replaced reports that cause.
- **Cost:** one new meta command. Stores that the first release removed still depend on their file.
- **Tests:** `TestStoreThatMissedItsRemovalDoesNotRejoin`, `TestDiskFaultDoesNotCancelTheRemovalOfAStore`, and
  `TestDrainingStoreServesAfterARestart`, because one version of the fix also refused a store that was still draining.
