# A delay sent batches down the costliest path

- **Found by:** a model-run review. A test in virtual time showed the last two causes.
- **Symptom:** after a stall, the backlog committed at homes, which cost more than the fast path, when the stores had the least to spare.
- **Causes:** a batch without a hot key went to its home after any timeout, or if its leader was slow for one lock TTL. One with a hot key did so after 16 retries.
  A batch that had failed at a shared home retried alone at its own. Failed attempts also counted as the progress that selects shared homes.
- **Fix:** only a conflict or a failed operation ends the fast path. Locks that other writers have rolled back nine times count as a conflict, so that a distant client still commits.
- **Cost:** a batch for a slow leader waits in its client, for up to 100 ms between two checks.
- **Test:** `TestStalledTransfersStayOnTheFastPath`.
